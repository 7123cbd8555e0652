package partition

import (
	"net"
	"time"

	"golang.org/x/time/rate"
)

const linkChunkSize = 16 << 10

// ServeSlowLink forwards the connections of listener to target, until listener is closed. Together they
// carry bytesPerSecond in each direction.
func ServeSlowLink(listener net.Listener, target string, bytesPerSecond rate.Limit) {
	upstream, downstream := rate.NewLimiter(bytesPerSecond, linkChunkSize), rate.NewLimiter(bytesPerSecond, linkChunkSize)
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		dialed, err := net.Dial("tcp", target)
		if err != nil {
			accepted.Close()
			continue
		}
		go copyAtRate(dialed, accepted, upstream)
		go copyAtRate(accepted, dialed, downstream)
	}
}

// copyAtRate closes both connections once either fails.
func copyAtRate(destination, source net.Conn, limiter *rate.Limiter) {
	defer source.Close()
	defer destination.Close()
	for buffer := make([]byte, linkChunkSize); ; {
		size, err := source.Read(buffer)
		if err == nil {
			time.Sleep(limiter.ReserveN(time.Now(), size).Delay())
			_, err = destination.Write(buffer[:size])
		}
		if err != nil {
			return
		}
	}
}
