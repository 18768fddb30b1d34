# One VPN with many members fills both borders, and another VPN loses a route that it had

Bug LD4. Open. Effect: routing.

**Found by** an independent test under load, LD4.

**How it showed.** 40 members of a VPN with 1,500 offices took borders of 16 MB to 18. Another VPN's only route was withdrawn when
it changed.

**Cause.** `Rib::subscribe` charges its memory to nobody, and a full border turns a refused change into a withdrawal.

**Until it is fixed.** Keep `site.borders.memory_mb` well above what `perch get borders` shows in use.

**Test.** `tests/interop/test_one_vpn_fills_the_borders.py`. No fix has been tried.
