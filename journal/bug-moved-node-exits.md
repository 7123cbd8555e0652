# A moved node exited, and its former process stayed

- Found by an independent tester (a model) of recovery: a copy of a node started behind its moved name while the former process kept its connections.
  The new process exited, and nobody could dial the former one.
- Cause: the metadata leader probed the node's address over its open connection, which still led to the former process.
- Fix: that probe uses a connection of its own.
- Cost: one handshake for the first report of a new process, and for each report of a duplicate until it exits. If the handshake and the probe take more than
  500 ms, no process is stopped, and only the fence separates the two.
- Tests: `TestFormerProcessStopsAlthoughItsConnectionsStayOpen`, `TestCallOnNewConnectionDoesNotUseTheOpenOne`.
