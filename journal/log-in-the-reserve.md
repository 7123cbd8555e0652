# The reserve includes the retained log

The checkpoints that release the log store its content a second time. These ways to cover them were considered, and only the last was built.

| option | result |
| --- | --- |
| Subtract the log from the free space. | That lowers the retention, which starts the checkpoints that do not fit. |
| Keep the log below the present ballast. | A small node would take a checkpoint every 20 MiB. |
| Reserve the stores' unstored bytes. | It is exact, but 0 at a start, until the log has been applied. |
| Reserve the retained log, up to 1 GiB. | Chosen. It overstates the need by the part that has checkpoints. Near the reserve, the log is at most about a quarter of the free space. |

The ballast does not shrink during a start, when the size of the log is unknown. Later it shrinks only above 5/4 of its target, so that a release of the log does not resize it each time.
