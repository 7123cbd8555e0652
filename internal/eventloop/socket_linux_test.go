package eventloop

import (
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// connectSocket returns the two ends of a TCP connection.
func connectSocket(t *testing.T, ticker *Ticker) (*Socket, *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer accepted.Close()
	socket, err := ticker.AddSocket(accepted)
	require.NoError(t, err)
	t.Cleanup(socket.Close)
	return socket, peer
}

// startReader returns a channel that gets the result of read.
func startReader[T any](socket *Socket, read func() T) <-chan T {
	results := make(chan T, 1)
	go func() {
		var result T
		socket.RunReader(func() { result = read() })
		results <- result
	}()
	return results
}

func waitUntilSuspended(t *testing.T, socket *Socket) {
	require.Eventually(t, func() bool {
		socket.ticker.mutex.Lock()
		defer socket.ticker.mutex.Unlock()
		return socket.isAwaitingInput
	}, testTimeout, time.Millisecond)
}

func makeRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestSocketReadsAndWritesMoreThanItsBuffers(t *testing.T) {
	expected := makeRandomBytes(8 << 20)
	runAtEachPace(t, func(t *testing.T, ticker *Ticker) {
		socket, peer := connectSocket(t, ticker)
		echoed := startReader(socket, func() []byte {
			data, err := io.ReadAll(socket)
			assert.NoError(t, err)
			return data
		})
		go func() {
			_, err := io.Copy(peer, peer)
			assert.NoError(t, err)
			assert.NoError(t, peer.CloseWrite())
		}()
		_, err := socket.Write(expected)
		require.NoError(t, err)
		require.NoError(t, socket.CloseWrite())
		require.Equal(t, expected, receive(t, echoed))
	})
}

// withoutTicks calls action while no tick can start or end.
func withoutTicks(ticker *Ticker, action func()) {
	ticker.mutex.Lock()
	defer ticker.mutex.Unlock()
	action()
}

func TestSocketSeesAnEndThatArrivesWithTheLastBytes(t *testing.T) {
	ticker := startPacedTicker(t, pace{interval: 20 * time.Millisecond, overlapDelay: never})
	socket, peer := connectSocket(t, ticker)
	received := startReader(socket, func() []byte {
		data, _ := io.ReadAll(socket)
		return data
	})
	waitUntilSuspended(t, socket)
	withoutTicks(ticker, func() {
		_, err := peer.Write([]byte("last"))
		require.NoError(t, err)
		require.NoError(t, peer.Close())
	})
	require.Equal(t, "last", string(receive(t, received)))
}

func TestCloseEndsAWaitingReadAndWrite(t *testing.T) {
	runAtEachPace(t, func(t *testing.T, ticker *Ticker) {
		socket, peer := connectSocket(t, ticker)
		readErrors := startReader(socket, func() error {
			_, err := socket.Read(make([]byte, 1))
			return err
		})
		writeErrors := make(chan error)
		go func() {
			_, err := socket.Write(make([]byte, 64<<20))
			writeErrors <- err
		}()
		_, err := peer.Read(make([]byte, 1))
		require.NoError(t, err)
		waitUntilSuspended(t, socket)
		socket.Close()
		require.ErrorIs(t, receive(t, readErrors), net.ErrClosed)
		require.ErrorIs(t, receive(t, writeErrors), net.ErrClosed)
	})
}

func TestBlockedReaderDoesNotStopOtherSockets(t *testing.T) {
	requireReadsBesideBlockedReaders := func(t *testing.T, ticker *Ticker, leavesTick bool) {
		received, resumed := make(chan struct{}), make(chan struct{})
		defer close(resumed)
		for range 3 {
			socket, peer := connectSocket(t, ticker)
			startReader(socket, func() error {
				_, err := socket.Read(make([]byte, 1))
				if leavesTick {
					socket.LeaveTick()
				}
				received <- struct{}{}
				<-resumed
				return err
			})
			waitUntilSuspended(t, socket)
			_, err := peer.Write([]byte{0})
			require.NoError(t, err)
			receive(t, received)
		}
	}
	runAtEachPace(t, func(t *testing.T, ticker *Ticker) {
		requireReadsBesideBlockedReaders(t, ticker, false)
	})
	requireReadsBesideBlockedReaders(t, startPacedTicker(t, pace{overlapDelay: never}), true)
}

// startDispatcher calls onRead after each read of socket, and then handle on runner.
func startDispatcher(socket *Socket, runner *Runner, onRead, handle func(size int)) {
	startReader(socket, func() error {
		for buffer := make([]byte, 32<<10); ; {
			size, err := socket.Read(buffer)
			if err != nil {
				return err
			}
			onRead(size)
			runner.Dispatch(func() { handle(size) })
		}
	})
}

// queueInput makes one tick find size bytes on each of socketCount sockets that dispatch to one
// runner. It returns once that has handled all of them.
func queueInput(t *testing.T, socketCount, size int, onRead, handle func(size int)) Load {
	ticker := startPacedTicker(t, pace{overlapDelay: never})
	runner, gate := ticker.StartRunner(), ticker.StartRunner()
	defer gate.Stop()
	remainingSize, done := socketCount*size, make(chan struct{})
	peers := make([]net.Conn, socketCount)
	for index := range peers {
		var socket *Socket
		socket, peers[index] = connectSocket(t, ticker)
		startDispatcher(socket, runner, onRead, func(size int) {
			handle(size)
			remainingSize -= size
			if remainingSize == 0 {
				close(done)
			}
		})
		waitUntilSuspended(t, socket)
	}
	gate.Post(func() { // No tick starts during this batch.
		for _, peer := range peers {
			_, err := peer.Write(make([]byte, size))
			assert.NoError(t, err)
		}
	})
	receive(t, done)
	runner.Stop()
	return runner.GetLoad()
}

func TestTickCombinesTheInputOfAllSocketsInOneBatch(t *testing.T) {
	require.EqualValues(t, 1, queueInput(t, 20, 100, func(int) {}, func(int) {}).BatchCount)
}

func TestTickHandlesItsInputBeforeItReadsMoreThanTheLimit(t *testing.T) {
	const size = 32 << 10
	var readSize, firstBatchSize atomic.Int64
	queueInput(t, 3*maxTickInput/size, size,
		func(size int) { readSize.Add(int64(size)) },
		func(int) { firstBatchSize.CompareAndSwap(0, readSize.Load()) })
	require.LessOrEqual(t, firstBatchSize.Load(), int64(maxTickInput+maxTurnSize))
}
