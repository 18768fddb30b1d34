# When a gate's path to a switch narrows, an open BGP session stalls at its next large update and is reset

Bug G614. Fixed. Effect: routing.

**Found by** the audit's tour `around`, seed 1, in the episode `narrow_uplink`.

**How it showed.** The path from io-1, the gate of border B, to the core switch began to drop packets over 1,450 bytes. The other two
I/O nodes had wide paths.

| time | what happened |
| --- | --- |
| 22.5 s | The path narrows. |
| 25.1 s | io-1 has measured it, and the leader reports `path_mtu`. Border B stays there. |
| 30.2 s | 6,166 bytes from the border to the reflector FRR are lost. Short segments still arrive, but wait behind the hole. |
| 31.4 s | A customer is deleted. The reflectors take 8.3 s to forget its routes. |
| 39.1 s | FRR's hold timer of 9 s ends the session. The border opens the next with an MSS of 1,360. |

**Cause.** The measured MTU reaches TCP only by SYNs, which `Sandbox::on_frame()` and the host's `gate_sink.h` clamp. A session that is
already open keeps its MSS, here 8,960, and sends a lost segment again at the same size. `Connection::limit_mss()` is called only with
[the configured MTU](session-ignores-a-lower-mtu.md). Nor does the sandbox leave: `worse_paths()` keeps customers from moving to
a narrow path, but nothing moves them off one.

The episode shows it only if the narrowed node is the gate of a session that then sends a long segment. Played alone, with `--no-lab`, it reset nothing.

**Fix.** TCP [lowers its segment size by itself](../a-session-finds-its-path.md) when one is lost again and again. That needs no new input in the journal, as the measured MTU would.

**Test.** `tests/interop/test_path_narrows_under_a_session.py`; `tests/tcp/path_test.cc`.
