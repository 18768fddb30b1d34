# Only the last release is taken over live

Topic: operating. Commit af2ea8cd is release 0.2.1, and the code that took sessions over from 0.2.0 is gone. What 0.2.0 stored still opens.

**The problem.** 0.2.0 saved and loaded a border in one step, and chose among floating routes otherwise. To work beside it there were two forms of checkpoint and
of copy, a deferred load, feigned sweeps, a correction of earlier offers, and six rules of placement that kept large borders from its hosts. Four open bugs (LD6, ZF1, VA3, YF3) had their cause in 0.2.0 itself.

| option | why not |
| --- | --- |
| Keep all that | Each change to copies or placement had to keep it right, and the promise is only for the release before. |
| Raise the format to refuse 0.2.0 | 0.2.1 speaks 5 too, so the next release must. |
| Refuse by the build's name | Both call themselves 0.2.0. |

**Chosen:** tell them apart by what they can do. A node's hello has `has_border_changes` from 0.2.1 on, and a page of events has
`has_gap`. The leader and `perch patch --to` each refuse 0.2.0 by one of those. `--to` cannot refuse 0.2.0 as a target, since `--version` prints nothing that differs: that patch stops at its first node.

**What stays.** Fields that only 0.2.0 needed keep their places, as tags go by position. The golden sessions are now those of 0.2.1; the golden etcd records are still the first of format 5.
