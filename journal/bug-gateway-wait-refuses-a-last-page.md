# `Wait` refused the token of a scan's last page

**Found by** an independent tester (a model) of the gateway.

**Symptom.** If a full page ended at the bound of the range, the next page's token got `invalid_argument` from `Wait`, and with it the whole call.

**Cause.** That page's range is empty, so its token covered nothing and looked like that of an empty `skipLocked` scan, which `Wait` refuses on purpose.

**Fix.** The token of a plain scan always has its range. `Wait` and `Commit` ignore an empty one.

**Rejected.** Omitting the cursor of the full page. The manual promises one, and a caller that pages until a short page would start again from an empty cursor, forever.

**Test.** `TestWaitAcceptsTheTokenOfAPageBeyondTheBoundOfItsRange` failed before.

**Cost.** Such a page is now registered like any other, with one replication round. A gateway of the previous release still refuses the token in `Wait`.
