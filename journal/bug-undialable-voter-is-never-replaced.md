# A voter that reported but could not be dialed was never replaced

- Found by reading the code, and reproduced in the simulator. Its groups tolerated no further failure for as long as it ran.
- Cause: only missing reports made a node dead, and a report travels on the node's own connection.
- Fix: leaders also report the voters that have made no progress for 10 s. A node that has stalled in all of its groups for `--replace-after` counts as dead.
  One group with progress resets that time, so a single blocked link moves nothing. Waiting for a snapshot counts as progress.
- Limit: unlike a downtime, that time restarts under a new metadata leader.
- Test: `TestVoterThatCannotBeDialedIsReplaced`.
