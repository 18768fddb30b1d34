# The planner's side of patching by rack

Topic: operating. All of a customer's members leave a drained rack in one handover, each wave goes to the racks that are patched, and only large tables are copied ahead.

## One handover

With three racks, a customer's standby shares a rack with its shadow. The standby needs no copy, so it was replaced at once and the shadow later: two pauses. Now the quicker members wait for the copy, but only if the whole rack is being drained and nothing is amiss.
Waiting in every drain was argued: one stuck copy would then hold up an unrelated I/O node.

## As few moves as possible

Each seat must move once, and those of the first wave twice. An I/O node that came back empty used to be refilled at once, also from patched nodes, and then had less room for the next wave. While a patch holds the site it now waits for that wave.
In five racks, 100 customers' owners and gates make 250 moves; 240 is the least. The refill of the last rack comes on top.

## Preparing a wave

The best places for a wave's customers are the nodes that are rebooting, so to copy everything ahead would put two racks' load on one, or move it twice. A small sandbox is copied in about the time of its handover anyway.
So only tables of over 4 MB are copied ahead, and only to patched hosts. In `tests/controller/rack_patch_test.cc` that is all five full tables of the third wave, whose drain then makes no copy.

It costs the memory of a third copy during the reboot, and leaves the large tables on the racks that were patched first. The first two waves have no patched host to prepare on. Borders are not prepared, as they move in turn.
The prepared move is an ordinary one whose reason is `prepare`, so it ends by itself with the patch's claim, or when the customer needs anything else.
