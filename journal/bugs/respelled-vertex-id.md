# Another spelling of a base's id became a second vertex

- **Found by:** an independent tester, on real processes.
- **Symptom:** Adding an edge at `7.0` to a base with the text id `7` left its target unreachable, as did NFD beside
  NFC.
- **Cause:** Spellings were compared only among the added rows.
- **Fix:** `BaseSpellings` joins the added ids with the base's by normal form. A match is refused unless `--id-type
  text` applies. A derivation's `--normalize-ids` no longer passes to later ones, since the base's ids may not be
  normal.
- **Test:** `ChangeSchemaTest`, the cases under "Spellings of an id".
- **Cost:** An addition to a snapshot with text ids reads all its names. Not timed.
- **What failed:** A lookup of the normal form in the directory misses a base whose own id is not normal.
