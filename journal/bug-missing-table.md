# One missing table discarded the whole store

**Found by** the author of the confinement of damage (`table-damage.md`). A node that lacked one table file moved its store aside, and a single node refused to start.

**Cause.** Pebble lists no table if the manifest names one that the directory lacked at opening.

**Fix.** The read-only opening finds the missing tables, and the engine adds their names to the directory listing that Pebble sees. Pebble then reports a read of one as corruption, which
is damage of one space. The scrub no longer takes a missing file for one that a compaction has deleted. Nothing is written, so a file that is put back works after a restart.

A manifest that has lost its last edits names deleted tables too, and Pebble would delete their successors. So the store still counts as corrupt if it also has a later table that the manifest
lacks. A crash during a flush or a compaction leaves such a table as well: see `bug-missing-table-after-crash.md`.

**Tests.** `TestMissingTableAffectsOnlyItsSpace`, `TestMissingTableOfMetadataIsRewritten`, `TestManifestThatPrecedesACompactionKeepsItsOutput`.
