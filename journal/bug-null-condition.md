# `"expected": null` dropped the condition

**Found by** an independent tester (a model) of the gateway.

**How it showed.** Two JSON callers passed the missing value of an absent key as `expected`. Both writes committed.

**Cause.** The JSON mapping of protobuf treats null as an absent field.

**Fix.** A mutation whose only condition is null is refused with `invalid_argument`. A request that contains the text `null` is decoded a second time for that check.

**Test.** `TestNullConditionIsRefused`.
