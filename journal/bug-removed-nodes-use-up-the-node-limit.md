# Removed nodes used up the limit of 4,096

**Found by** two independent testers (models), of the manual and of the stated limits.

**Symptom.** After 4,091 removals, a cluster of five nodes refused every further one.

**Cause.** A node's ID is its index in the map, where removed nodes stay, and the limit applied to that list.

**Fix.** The limit counts members. IDs still never repeat, and end at 1,048,575, the most that a replica ID holds. A removed node that is 4,096 IDs behind
the newest loses its address and zone, so it costs a few bytes per map. Deleting it would need a new format, since all versions index the list by ID.
No cluster with more than about 4,100 IDs has been run.

**Test.** `TestRemovedNodesDoNotCountTowardTheNodeLimit`.
