// Package blackbox checks PrimaKV's documented promises from outside.
//
// Its tests use only the public client, the HTTP gateway and the primakv command, on node processes
// that they start on loopback. They were written from the documentation alone, and share no code with
// the implementation or with its history checker, except the reservation of ports.
//
//	go test ./test/blackbox
//	go test ./test/blackbox -run TestHistory -v -timeout 30m -duration 5m -seed 7 -workers 64 -max-outage 15s
//
// The other tests whose names end in History take the same flags as TestHistory.
// The seed selects the transactions and the faults, but not their interleaving. A failed test keeps
// the node logs and the history, and prints their directory.
package blackbox
