# The reverse of a weight was ignored under some names

- **Found by** the independent tester of the input.
- **Symptom.** `reverse_toll (£)` beside `toll (€)`, and `cost_retour` beside `cost`, were ignored, so every row was one-way.
- **Cause.** Another currency made the first no reverse of the weight, and only reverses of known weight names were refused. The second had a word that no rule knew.
- **Fix.** Both are refused until `--columns` decides: the weight's reverse in any currency, and its name with a word for the way back in a common language.
- **Test.** `AmbiguousInputTest.refusesTheReverseOfANamedWeightInAnotherCurrency` and `refusesUntilColumnsDecide`; `ChangeSchemaTest`, the case "reverse of a named weight in another currency".
- **Cost.** None.
