# A frame of empty keys decoded to 12 times its size

**Found by** a review (a model) of the use of libraries, by reading.

**Cause.** The limit on the messages of a frame did not count the elements of other lists. An empty key has 2 bytes in a frame and 24 in memory.

**Fix.** Each such element counts as a message, and so does every 16 bytes of a packed list. A frame above the limit closes its connection before it is decoded. Clients send at most 512 keys per request.

**Test.** `TestFrameWithTooManyListElementsIsRefused`.
