# A single node served a restored volume that included its `--runtime-dir`

**Found by** an independent tester (a model) who followed up suspected bugs. With `--data-dir VOLUME/data --runtime-dir VOLUME/run`, the node restarted on a copy of the volume without a reboot, and 20 of 20 acknowledged writes were lost.

**Cause.** The restart marker returned to the past with the data. The check of the flag refused only a directory within the data directory, and missed bind mounts too.

**Fix.** A cluster's only node also keeps a marker in the default directory, and refuses to start if either shows a lost entry. The error names both files. The second name contains a
checksum of the path of `--runtime-dir`, so a clone with its own runtime directory stays independent. `--runtime-dir=` still disables both.

**Rejected.** Refusing a runtime directory on the data's device would break the default on macOS, and setups that restore only the data directory. Device numbers also do not show what is
restored together. Using only the default directory would lose the marker when a container is replaced.

**Cost and limits.** One more store to memory per group and sync, and one small file until the next reboot. A new container with its own `/dev/shm` on such a volume is like
[a reboot](bug-stale-single-node-after-reboot.md). Replicated nodes keep one marker: their peers check them, and `recover` takes no marker as proof that a disk is current.

**Tests.** `TestSingleNodeRefusesStaleCopyThatIncludesItsRuntimeDirectory` failed without the second marker. `TestCloneWithItsOwnRuntimeDirectorySharesNoMarker` guards against a false refusal.
