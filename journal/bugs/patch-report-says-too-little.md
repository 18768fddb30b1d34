# A patch's report left out skipped nodes, handovers and moves

Bug OW7, OW8. Fixed. Effect: status.

**Found by** an independent test of [a night alone](../a-night-alone.md), OW7 and OW8.

| | how it showed | fix |
| --- | --- | --- |
| OW7 | After `--resume --skip` of a node whose command had failed, the report had none left and none out of service. | It lists skipped nodes, and any that an earlier run has touched. |
| OW8 | The worst interruption was read from each customer's present gate, so one was lost if the gate moved before the next look, as it can in a rack's wave. A run that was killed in a reboot had none of that wave's moves. | The events of moves are read too, and moves are counted after each drain. |

**Test.** In `tests/cli/test_patch_windows.py`: `test_a_node_that_is_skipped_is_reported_as_left_and_as_out_of_service`, `test_a_handover_is_reported_though_the_gate_has_moved_since` and
`test_a_run_that_is_killed_in_a_reboot_has_counted_the_drains_moves`.
