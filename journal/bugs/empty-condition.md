# An empty list in a policy's condition accepted every route

Bug K7. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** With `prefixes: []`, `communities: []` or `prefix_list: ""`, a customer's 8.8.8.0/24 reached its
other router.

**Cause.** A condition that was given but empty was stored like one that was not given.

**Fix.** The reader refuses those three and `as_path: ""`, and says how to match all routes or none.

**Test.** `tests/config/document_test.cc`: `Document.NamesTheLineAndKeyOfEachMistake`.
`tests/interop/test_empty_match.py`, with BIRD.

**Cost.** A file with such a condition must be edited. What is stored already is printed without it, and still matches
every route.
