# `status` showed a node as blocked while its JSON said ready

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** A node keeps its last cause during the cooldown that follows it, for 10 s or more. `ready` depends on the node's condition, but its row depended only on the cause.

**Fix.** During a cooldown, the row says `recently blocked` or `recently slow`. The JSON was right.

**Test.** `TestNodeRowDistinguishesACooldownFromItsCause`. On real nodes, a renewed certificate shows `recently blocked certificate` beside `"ready":true`.
