# A linked folder, or a variable that was not set, deleted customers

Bug OW2, OW3. Fixed. Effect: config.

**Found by** an independent test of `perch apply` with folders and of [one customer's rollback](../one-customers-rollback.md), OW2 and OW3.

| | how it showed | fix |
| --- | --- | --- |
| OW2 | `perch apply -f FOLDER --prune` deleted the customers in a linked folder, in a file named `.YAML`, and those that a generator had left as an empty list. The site refuses an empty list, but saw only the files joined. | Links are followed, a link to nothing is refused, and the case of an ending does not matter. With `--prune`, `perch` refuses a file that has nothing. |
| OW3 | `perch rollback --only "$REVISION"` with no such variable undid the site's latest revision. An empty `--site` patched every site, and an empty revision confirmed the latest trial. | Each is refused. |

**Test.** `test_pruning_by_a_folder_passes_over_none_of_its_customers` and `test_an_empty_variable_does_not_stand_for_the_default` in `tests/cli/test_revisions.py`.
