# A quoted depot lost its padding

**Found by** the independent tester of the clients: `"A "` in a list selected the vertex `A`.

**Cause.** `Separator.splitRecord` trims every field, also inside quotes.

**Fix.** `splitVerbatim` takes from the CSV library whether a field was quoted, and keeps its content. Lists use it; among integer ids the padding is still dropped.

**Test.** `IdColumnTest.keepsThePaddingOfAQuotedTextId`. **Cost.** None.
