# A `null` in JSON changed the kind or the range of a watch

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** A watch with `"changedAfterTxn": null` or `"nowNs": null` waited for any entry, and a watch or scan with `"prefix": null` covered all keys.

**Cause.** As [for conditions](bug-null-condition.md), null decodes as an absent field.

**Fix.** These are refused with `invalid_argument`, unless another field sets the range or the kind. A null `txn`, `cursor`, `start` or `end` stays valid, since it is the usual way to write "none yet" or "unbounded".

**Test.** `TestNullThatWouldSelectAnotherRequestIsRefused` failed with `"{\"fired\":false, \"index\":0}" does not contain "watches[1]: changedAfterTxn is null"`.
