package transport

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/subprocess"
	"github.com/primakv/primakv/internal/wire"
)

// latencyRecorder is the rpc.Receiver of requests whose IDs start at 1.
type latencyRecorder struct {
	origin     time.Time
	latencies  []atomic.Int64 // The negated send time until the response arrives.
	remaining  atomic.Int64
	frameCount atomic.Int64
	finished   chan struct{}
}

func (r *latencyRecorder) ReceiveResponses(_ string, responses []*wire.Response) {
	now := int64(time.Since(r.origin))
	r.frameCount.Add(1)
	for _, response := range responses {
		r.latencies[response.Id-1].Add(now)
	}
	if r.remaining.Add(-int64(len(responses))) == 0 {
		close(r.finished)
	}
}

func (r *latencyRecorder) ReceiveDisconnect(_ string, cause error) { panic(cause) }

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOpenLoop echoes 100-byte requests at a fixed rate off a second process.
// The client's CPU time includes the load generator. Run it with -benchtime 1x.
func BenchmarkOpenLoop(b *testing.B) {
	for _, load := range []struct{ connectionCount, rate int }{{3, 2000}, {3, 300_000}, {128, 300_000}} {
		b.Run(fmt.Sprintf("connections=%d/rate=%d", load.connectionCount, load.rate), func(b *testing.B) {
			addresses, stop := startEchoProcess(b, load.connectionCount)
			requestCount := runOpenLoop(b, addresses, load.rate)
			b.ReportMetric(float64(stop().Microseconds())/float64(requestCount), "server-µs/request")
		})
	}
}

const serverCountVariable = "PRIMAKV_BENCHMARK_SERVERS"

// BenchmarkEchoProcess is the second process of BenchmarkOpenLoop. It prints its addresses and
// serves until its standard input ends.
func BenchmarkEchoProcess(b *testing.B) {
	serverCount, err := strconv.Atoi(os.Getenv(serverCountVariable))
	if err != nil {
		b.Skip("started only by BenchmarkOpenLoop")
	}
	for range serverCount {
		fmt.Println(startServer(b, nil, "", echoKeys).address)
	}
	_, err = io.ReadAll(os.Stdin)
	require.NoError(b, err)
}

// startEchoProcess returns the servers' addresses and a function that stops them and returns their CPU time.
func startEchoProcess(b *testing.B, serverCount int) (addresses []string, stop func() time.Duration) {
	b.Setenv(serverCountVariable, strconv.Itoa(serverCount))
	command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=EchoProcess", "-test.benchtime=1x")
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	process, err := subprocess.Start(command)
	require.NoError(b, err)
	for lines := bufio.NewScanner(output); len(addresses) < serverCount && lines.Scan(); {
		addresses = append(addresses, lines.Text())
	}
	return addresses, func() time.Duration {
		require.NoError(b, input.Close())
		<-process.Exited()
		require.True(b, command.ProcessState.Success(), command.ProcessState)
		return command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	}
}

func runOpenLoop(b *testing.B, addresses []string, rate int) (requestCount int) {
	requestCount = 2 * rate
	recorder := &latencyRecorder{origin: time.Now(), latencies: make([]atomic.Int64, requestCount), finished: make(chan struct{})}
	recorder.remaining.Store(int64(requestCount))
	pool := NewPool(PoolConfig{Receiver: recorder})
	defer pool.Close()

	sleepPrecisely := newPreciseSleep()
	request, random := newRead(0, make([]byte, 100)), rand.New(rand.NewPCG(1, 1))
	startCPU := getCPUTime(b)
	for index := range requestCount {
		now := time.Since(recorder.origin)
		if early := time.Duration(index)*time.Second/time.Duration(rate) - now; early > 0 {
			sleepPrecisely(max(early, 30*time.Microsecond))
			now = time.Since(recorder.origin)
		}
		request.Id = uint64(index + 1)
		recorder.latencies[index].Store(-int64(now))
		pool.SendRequest(addresses[random.IntN(len(addresses))], request)
	}
	<-recorder.finished
	b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/float64(requestCount), "client-µs/request")
	b.ReportMetric(float64(requestCount)/float64(recorder.frameCount.Load()), "responses/frame")

	var latencies []int64
	for index := requestCount / 10; index < requestCount; index++ { // The first tenth includes the dials.
		latencies = append(latencies, recorder.latencies[index].Load())
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2])/1000, "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100])/1000, "p99-µs")
	return requestCount
}

// BenchmarkShortSleep compares the actual durations of a sleep of 100 µs.
func BenchmarkShortSleep(b *testing.B) {
	sleepPrecisely := newPreciseSleep()
	for name, sleep := range map[string]func(time.Duration){"runtime": time.Sleep, "timerfd": sleepPrecisely} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sleep(100 * time.Microsecond)
			}
		})
	}
}

func newPreciseSleep() func(time.Duration) {
	expired := make(chan struct{})
	timer := eventloop.NewPreciseTimer(func() { expired <- struct{}{} })
	return func(duration time.Duration) {
		timer.Reset(duration)
		<-expired
	}
}
