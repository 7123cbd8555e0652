package main

import (
	"bytes"
	"net"
	"time"
)

// startDelayProxy returns an address that forwards to target until the process exits, with delay in each direction.
func startDelayProxy(target string, delay time.Duration) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			dialed, err := net.Dial("tcp", target)
			if err != nil {
				_ = accepted.Close()
				continue
			}
			go copyWithDelay(dialed, accepted, delay)
			go copyWithDelay(accepted, dialed, delay)
		}
	}()
	return listener.Addr().String(), nil
}

func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, 1024)
	defer close(chunks)
	go func() {
		defer destination.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.dueAt))
			_, _ = destination.Write(next.data) // The opposite direction detects a failure, and closes source.
		}
	}()
	for buffer := make([]byte, 16<<10); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
	}
}
