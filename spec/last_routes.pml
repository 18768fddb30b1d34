/*
 * An I/O node that joins in a recovery copies the last routes from the gate (io/tables/last_routes_copier.h).
 *
 * One prefix has a last route at the gate. The replacement announces and withdraws it, which replaces that route and then
 * removes it. The gate applies those changes in order, and late. The owner opens its stream to the new node at any time,
 * with a walk, which says nothing of a prefix that it lacks. A page may be late, so each stays readable.
 *
 * Once both nodes have every change, they must have the same route: none is lost, and none has come back.
 *
 * -DWEAKEN=n breaks one rule, to show that the check notices:
 *   1  the gate answers before it has the changes from before the walk
 *   2  the new node applies the owner's stream before the copy is done
 *   3  the new node copies nothing
 */

#ifndef WEAKEN
#define WEAKEN 0
#endif
#define CHANGES 4

mtype = {none, last, live};
#define after(change) ((change) % 2 == 1 -> live : none)

mtype at_gate = last, at_node = none;
byte changes, gate_has, node_has, opened_at;
bool is_open, has_copied, has_walked, page_has_it, page_lacks_it;

active proctype site() {
  do
  :: d_step { changes < CHANGES; changes++ }
  :: d_step { gate_has < changes; gate_has++; at_gate = after(gate_has) }
  /* TableStream::open */
  :: d_step { !is_open; is_open = true; opened_at = changes }
  /* LastRoutesCopier::on_request */
  :: d_step {
       is_open && (gate_has >= opened_at || WEAKEN == 1);
       page_has_it = page_has_it || at_gate == last;
       page_lacks_it = page_lacks_it || at_gate != last
     }
  /* LastRoutesCopier::on_page */
  :: d_step { !has_copied && page_has_it; has_copied = true; at_node = last }
  :: d_step { !has_copied && (page_lacks_it || WEAKEN == 3); has_copied = true }
  /* TableReceiver::apply_next */
  :: d_step {
       is_open && !has_walked && (has_copied || WEAKEN == 2);
       has_walked = true;
       node_has = opened_at;
       at_node = (after(opened_at) == live -> live : at_node)
     }
  :: d_step { has_walked && node_has < changes; node_has++; at_node = after(node_has) }
  :: d_step { has_copied && has_walked && node_has == changes && gate_has == changes; assert(at_node == at_gate) }
  od
}
