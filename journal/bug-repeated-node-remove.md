# A repeated `node remove` failed

- Found by an independent tester (a model), as a lead: the second command exited with 1, so a script could not repeat an interrupted removal.
- Cause: the command looks the node up in the status, which omits removed nodes.
- Fix: it then looks in the cluster map, and has the metadata leader confirm the removal. A node that the cluster never had is still an error.
- Test: `TestRemoveNodeAfterAddingAnother` failed with `cluster ... has no node with address or ID "127.0.0.1:39251"`.
