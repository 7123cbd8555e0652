# `Wait` with the token of a `skipLocked` page missed a write in its range

**Found by** an independent tester (a model) of the gateway.

**Symptom.** A page had two keys, another transaction wrote one between them, and `Wait` with the page's token answered `fired: false`.

**Cause.** Such a scan reads only its keys, so its token looked like that of a `Read`.

**Fix.** The token has a mark, and `Wait` refuses it, as it did that of an empty page. Watching the range would not be right either: the scan
skips locks that commit below its snapshot, and no later comparison finds those.

**Compatibility.** The previous release ignores the field, so its gateways commit with a marked token, and still accept it in `Wait`.
They refuse a token of over 10,001 fields, so a `skipLocked` page now ends at 9,999 entries, with a cursor.

**Test.** `TestWaitRefusesTheTokenOfASkipLockedPage` failed before.
