# The simulator's operator knew only lost and empty nodes

**Found by** a search of new seeds. Seed 920618 reported that no leader of the metadata group answered, although the cluster was healthy.

**Cause.** The cluster started on two of five machines. Both were lost and replaced while the other three were cut off, so the join lists of those three named no member, and they rightly stayed empty.
The idle operator knew only these five. The simulator replaces an operator that knows only lost machines, but counted the empty ones as a way into the cluster.

**Fix.** Only an initialized machine counts.

**Test.** At bd3aa10e, the seed fails without the change and passes with it.
