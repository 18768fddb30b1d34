# A short stall of all hosts resets sessions that have BFD, whatever their hold time

Bug PF4. Open. Effect: routing.

**Found by** an independent check of the promises, PF4.

**How it showed.** All hosts were paused for 1.5 s. Sessions with BFD were reset, though [the guarantees](../docs/guarantees.md) go by the hold time alone. Those without BFD stayed.

**Cause.** Only the owner sends BFD, and the stall is longer than the detection time. A gate can have the routers' BFD wait (`io/handover/bfd_grace.h`), but does so only if it has lost owner and standby.

**On paper.** It could do so whenever both hosts are silent and it has its lease. But it cannot tell their stall from their crash, so that would also change how BFD meets every replacement that starts from config. It has not been built.

**Until it is fixed.** Give BFD a detection time that is longer than any stall which the hosts can share.

**Test.** `tests/interop/test_stall_is_blamed_on_the_path.py`. No fix has been tried.
