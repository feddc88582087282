# Rare forms of input that were misread

**Found by** the independent testers of the clients and of the input, as leads.

| Input | Cause | Fix | Test |
|---|---|---|---|
| A list lost the text id `*` above a number | A line without letters or digits was no content | Among text ids it is one | `keepsAFirstTextIdWithoutLettersOrDigits` |
| A matrix's size line became an edge below `%%Matrix Market`, or after 100 comment lines | The banner was not found | It is sought in all leading comments, and a misspelled one is refused | `readsNoSizeLineOfAMatrixAsAnEdge` |
| The total of a split file became an edge | Only its own part was summed | The last part is also compared with all | `refusesTheTotalOfAllPartsInTheLast` |
| A pivot table's `All,All,44` became an edge | The label was unknown | A last self-loop of text that sums the weights is a total | `refusesASumOfAllColumnsWithoutAKnownLabel` |
| An export of doubles rounded the other files of its load | One marker selected the format | All files must have it | `roundsNoOtherFileBesideAnExportOfDoubles` |
| `DateOffset(n=3, hours=2)` loaded as two hours | Arrow drops the multiple | Refused | `test_refuses_multiple_of_a_date_offset` |
| Removed edges above a header of several columns, or above `43 # Boise, ID`, were titles | A row had to have the header's field count | No title of that list starts with a number | `skipsNoRemovedEdgeAsATitle` |
| An empty series, `,0`, became the depot 0 | A regression of [the fix for empty columns](list-loses-first-ids.md) | It has no id | `readsNoIdFromAnEmptySeries` |
| A list's only column was read although `--id-column` or a partition key named another | One column needed no choice | Refused | `refusesTheOnlyColumnIfTheOptionNamesAnother`, `refusesAListThatIsPartitionedByItsIds` |
| Excel's `#N/D` was a comment or a vertex | Only English and German errors were known | More languages | `refusesSpreadsheetErrorsInOtherLanguages` |
| The margins of a pivot table became a vertex `All` | With subtotals or means, no sum matches | A last self-loop of `All` is refused | `refusesASumOfAllColumnsWithoutAKnownLabel` |
| A Polars frame with a struct of strings failed | Arrow cannot write such views | The column gets a placeholder | `test_ignores_a_struct_of_string_views` |

**Cost.** With `--id-column`, a list whose only column has an unknown name needs that name too.
