# Added edges without the reverse weights of their base became one-way

- **Found by** a model tester who did not write the code.
- **Symptom.** A load of both files was refused, but the derivation was not.
- **Cause.** `ChangeValidator` had that rule only for a missing direction column.
- **Fix.** The file is refused until `--columns reverse_weight=-` confirms it.
- **Test.** "addition without the base's reverse weight" in `change-cases.txt`.
- **Cost.** Such commands need the option.
