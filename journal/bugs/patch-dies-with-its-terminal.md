# A patch died with its terminal, and a resume minded neither its window nor another site's check

Bug OW4, OW5, OW6. Fixed. Effect: drain.

**Found by** an independent test of [a night alone](../a-night-alone.md), OW4 to OW6.

| | how it showed | fix |
| --- | --- | --- |
| OW4 | When its terminal hung up, or the `tee` behind it ended, a patch died in the middle of a wave, and left its nodes drained. A line of progress that could not be written threw an exception. | SIGHUP is taken as SIGTERM, unless it is ignored. Progress that cannot be written is dropped. |
| OW5 | `--resume` repeated a refill and a soak however little of the window was left, and reported no overrun. | It stops if the soak does not fit, and an overrun is reported. |
| OW6 | After a trial rack had failed its check, `--resume` restarted nodes in the sites that come earlier in the file. | Sites with an unchecked wave, or with nodes out of service, go first. |

A soak and check that follow a slow wave still run past the window. To drop them would leave a bad wave unnoticed for a day.

**Test.** In `tests/cli/test_patch_windows.py`: `test_a_wave_is_seen_back_into_service_though_nobody_reads_on`, `test_a_resume_repeats_no_soak_that_would_outlast_its_window`,
`test_a_repeated_check_that_outlasts_the_window_is_an_overrun` and `test_a_resume_repeats_a_failed_check_before_it_touches_another_site`.
