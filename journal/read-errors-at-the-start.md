# Transient read errors at the start

An independent tester (a model) suspected that a transient EIO during the read of a node's metadata could lose a replica.
`TestTransientReadErrorsAtTheStartLoseNoMetadata` fails 1, 3 or 1,000 consecutive table reads, beginning at each read of a start. It passed on unchanged code.

A single error stopped the start at 3 of about 140 positions, and three errors at many more. The failure is always an I/O error and never corruption, so
nothing is moved aside or dropped, and the next start has all data. No retry was added: the node says to check the disk and start it again.
