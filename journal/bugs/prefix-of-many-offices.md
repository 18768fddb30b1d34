# A VPN whose 5,000 offices share two prefixes takes 35 to 78 s to learn, not half a second

Bug CR10. Fixed. Effect: routing.

**Found by** an independent search for crashes and stalls, CR10.

**How it showed.** A router needed 35 to 78 s to hear of 5,000 offices that all announce the same two prefixes.

**Cause.** For each new path, `RouteWriter` sorted and judged the prefix's whole list, and counted all its paths twice.

**Fix.** A path of another PE is compared with the best alone, and the list is judged again only if that could change the choice. Only the paths that differ are counted.
The case took 38 s, and now takes 1.8 s.

**Test.** `TableTest.AnotherOfficeOfAPrefixThatThousandsShareIsNotJudgedWithThemAll`, `PathsTest.MostChangesOfALongListKeepItsChoiceAndNoneIsWronglySaidTo` and
`tests/interop/test_prefix_of_many_offices.py`.

**Cost.** None. Lists are shared between prefixes, so each change still copies its list, and the time still grows with the square of the offices. With equal-cost
multipath, paths that tie are still judged together.
