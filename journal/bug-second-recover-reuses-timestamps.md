# A second `recover` reused timestamps and transaction IDs

**Found by** an independent tester (a model) who followed earlier leads.

**How it showed.** A node that one recovery had retired became the last copy. Its own recovery started the oracle where the first had. 98 of 200 transaction IDs were issued twice, and all lost commits were above the reported range.

**Cause.** The oracle's floor was the survivors' own plus a constant.

**Fix.** If the metadata group may have lost entries, the floor rises by another 2^51, and by 2^22 for each generation since the survivors' last, modulo 62 days. The constant covers 2 unknown
recoveries with an intact metadata group. The other term separates two recoveries without one, as generations come from the operator's clock.

**Failed attempts.** A floor of at least a fixed function of the generation was rejected: after one such recovery, the next two would again add the same constant for 12 days.
The first version had no modulus, which took the timestamps to 2^59 at once. `--json` prints those as strings, as documented, and `TestRecoverHistory` failed to decode them. Users' programs would
have failed likewise, right after a disaster.

**Limit.** The survivors have no information about the lost nodes' history, so for any floor there is a history that has passed it. That now takes more than 2 unknown recoveries, or an unknown one without
the metadata group that is followed by another, by the end of a period of 62 days, by a step back of the clock, or by over 1.6 million timestamps a second. A change of a shard's leader counts as 10 s of that rate.
Even then the two oracles start at unrelated points, so equal timestamps need a coincidence, but the end of the reported range can be too low.

**Test.** `TestRecoveriesThatShareNoNodeShareNoTimestamp` failed before the fix.

**Cost.** Such a recovery uses as many timestamps as 3 to 5 others, so the second can pass 2^53. The timestamps suffice for at least 800.
