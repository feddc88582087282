# A new cluster secret invalidated every token

**Found by** a model that used the product as an operator.

**Symptom.** After `cluster_secret` was replaced, `token list` showed the named tokens, and all were refused.

**Cause.** A node checked a token's signature under the current secret before it asked the catalog. The signature only spares the leader the wrong tokens; the stored hash is what proves a token.

**Fix.** At the first token with another signature, a node reads the stored hashes once. A token among them is checked like any other. No format changes.

**Test.** `SecretReplacementTest`.

**Cost.** Until a node has read the hashes, a mistyped token needs a leader, and gets `UNAVAILABLE` without one. Tokens that an earlier replacement had disabled work again.
