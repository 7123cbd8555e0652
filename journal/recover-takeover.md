# A node takes over an interrupted `recover`

| option | verdict |
| --- | --- |
| The command handles its signals, and cleans up. | It misses `kill -9`, a lost terminal machine and a broken network. It was [added later](bug-interrupted-recover-stays-frozen-beside-a-hung-disk.md) for the freeze, [only at version 4](bug-withdrawn-freeze-blocks-the-takeover.md). |
| A promise expires. | Unsafe: the node would continue a generation that another survivor has left. |
| A node repeats the command with its flags. | An operator who interrupts `--accept-data-loss` may have changed their mind, and the nodes in `--lost` may have returned. |
| A node undoes the run if it can, and otherwise runs a `recover` without flags. | Chosen. |

The freeze lists the survivors, and the command renews it every 2 s. After 15 s of silence the first survivor takes over, and each further one 5 s later.

1. It revokes the run on every survivor, which then refuses to start its generation, stays frozen and describes itself. A restart has the same effect, since a start names the process.
2. If none has started, none ever will, and the node withdraws the promise as the command does after a void plan. No node is retired.
3. Otherwise the map has already retired the lost nodes. The node runs an ordinary recovery without confirmations, which changes nothing unless it is provably lossless.

Several interrupted runs are [undone from the latest](bug-second-interrupted-recover-freezes-the-cluster.md). A takeover [inherits the shards](bug-takeover-reopens-a-refuted-shard.md) that rest on a confirmation.
A takeover beside a command that is only stalled is a second run. It makes the command fail, and is as safe as two commands.
A command that leaves shards closed on purpose tells the survivors so. A takeover is [taken over too](bug-restart-forgets-an-interrupted-recover.md), after twice the silence.

A reviewer (a model) suspected a silent loss when takeovers meet a partition, each other or a command that still runs. `TestTakeoversAcrossPartitionsLoseNoWrite` lost no write in 300 seeds.

## Limits

The operator must still repeat the command in these cases, for which `status` says so:

- The cluster is at version 4, or the command is of the previous release.
- The run had started a generation with a possible loss, or one that needs a confirmation again (`TestClusterResumesAfterARestartDuringTheStartOfAGeneration`).
- A survivor has missed a withdrawal, and another has restarted since.
- A survivor has lost its disk or stays down, so nobody knows whether it had started.
