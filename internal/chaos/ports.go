package chaos

import (
	"fmt"
	"net"
)

// Nodes listen below the ephemeral port range, where no outgoing connection takes the port of a node
// that is down. A run owns a block of ports for as long as it listens on that block's lock port.
const (
	firstLockPort  = 24000
	portBlockCount = 200
	portBlockSize  = 16
	firstNodePort  = firstLockPort + portBlockCount
)

// reservePorts returns the first of portCount consecutive ports that no other run uses.
func reservePorts(portCount int) (firstPort int, release func(), err error) {
	var locks []net.Listener
	release = func() {
		for _, lock := range locks {
			lock.Close()
		}
		locks = nil
	}
	for block := range portBlockCount {
		lock, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", firstLockPort+block))
		if err != nil {
			release()
			continue
		}
		if locks = append(locks, lock); len(locks)*portBlockSize >= portCount {
			return firstNodePort + (block+1-len(locks))*portBlockSize, release, nil
		}
	}
	release()
	return 0, nil, fmt.Errorf("found no %d consecutive free ports from port %d", portCount, firstNodePort)
}
