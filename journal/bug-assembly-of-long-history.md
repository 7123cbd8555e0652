# The assembly of one key's long history took a node to five times its memory limit

**Found by** an independent tester (a model) of damaged tables. One key had 300 versions of 1 MB above the safe point. At `--memory-limit 256MiB`, the assembling node peaked at about 1,300 MiB.

**Cause.** One record held all versions of a key, and the size of a page was checked only between records.

**Fix.** A history is exported in parts of about 16 KiB or one value, oldest first. Parts are numbered from the newest write, so replicas with different safe points agree on their bounds,
and one can continue a history that another has begun. In one run of the tester's scenario, the three nodes then peaked at 155, 174 and 215 MiB.

**Cost.** An exporter reads a history twice: once to find its parts, and once to send them.

**A failed first version.** If the source changed in the middle of a history, and the next one had already purged the deleted key, the old versions stayed without their deletion.
That source now exports an absent base. `TestSourceThatHasPurgedKeyEndsItsHistoryWithDeletion` failed on that version with `Should be false`.

**Test.** `TestPagesOfLongHistoryAreSmallAndCombineAcrossSafePoints`. Before the fix: `"2150504" is not less than "307200"`.
