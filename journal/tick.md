# The tick

A node reads its sockets, runs its loops and writes in ticks. `internal/eventloop/ticker.go` has the design.
