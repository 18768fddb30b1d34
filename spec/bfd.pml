/*
 * One BFD session that runs at the gate while it is Up (src/io/bfd/README.md).
 *
 * The sandbox shakes hands, and its owner publishes the session to two I/O nodes, which take turns as the gate. Hosts are
 * lost, and the next owner has an older copy or none. The path fails now and then, and a report of that may be late, so it
 * stays readable. A node that has been replaced hears nothing, and may not know why. ownership.pml shows that only one
 * node has a lease. There is no time here: a peer that is Up must always have a gate that sends to it.
 *
 * No session ends unless its path has failed, and none that has failed comes back or stays Up for good.
 *
 * -DWEAKEN=n breaks one rule, to show that the check notices:
 *   1  the gate has a session before the standby does
 *   2  a node sends without a lease
 *   3  a new owner shakes hands before it has the gate's sessions
 *   4  a new owner publishes before it has them
 *   5  a report of another epoch counts
 *   6  a report does not say which time the session has come Up
 *   7  a node that becomes the gate again keeps its timeouts
 *   8  a gate counts its own stall as silence
 *   9  a new owner adopts a session that it knows to have ended
 *  10  the gate does not report a session that the peer has ended
 *  11  a node becomes the gate again with only the list that it had in its last turn
 *  12  a new owner counts on from its own copy's serial, which a lost owner may have used
 */

#ifndef WEAKEN
#define WEAKEN 0
#endif
#ifndef HANDSHAKES
#define HANDSHAKES 2
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif

/* `id` numbers the handshakes, and only the check knows it. */
typedef Session { bool up; byte discriminator; byte serial; byte id }
#define set(to, from) to.up = from.up; to.discriminator = from.discriminator; to.serial = from.serial; to.id = from.id
#define is_same(a, b) (a.discriminator == b.discriminator && a.serial == b.serial)

Session sandbox, shadow, node[2], report;
bool ended[2], is_timeout[2], standby_has_all, is_standby_loaded = true;
bool has_owner = true, is_asking;
bit gate;
byte epoch, report_epoch, handshakes, discriminators;
byte at_peer;  /* the session that it has heard to be Up */
bool has_failed[HANDSHAKES + 1], is_known_over[HANDSHAKES + 1];

inline store(n, from) {
  ended[n] = ended[n] && from.up && is_same(node[n], from);
  set(node[n], from)
}

inline next_epoch() {
  epoch++;
  is_asking = true;
  standby_has_all = false
}

inline forget() { for (i : 1 .. HANDSHAKES) { is_known_over[i] = false }; i = 0 }

#define may_publish (has_owner && (!is_asking || WEAKEN == 4))
#define may_speak (has_owner && (!is_asking || WEAKEN == 3))
#define runs(n) (node[n].up && !ended[n])

active proctype site() {
  byte i;
  do
  /* Links::on_bfd_packet */
  :: d_step {
       may_speak && !sandbox.up && at_peer == 0 && handshakes < HANDSHAKES;
       /* The peer has given up any handshake that it has not heard the end of. */
       has_failed[handshakes] = true;
       handshakes++; sandbox.up = true; sandbox.id = handshakes;
       sandbox.serial = (WEAKEN == 12 || sandbox.serial > epoch * HANDSHAKES -> sandbox.serial : epoch * HANDSHAKES) + 1
     }
  /* Links::poll_bfd says Down */
  :: d_step { may_speak && !sandbox.up; assert(at_peer == 0) }
  :: d_step { has_owner; set(shadow, sandbox) }

  /* BfdPublisher::poll */
  :: d_step { may_publish; store(1 - gate, sandbox); standby_has_all = true; is_standby_loaded = true }
  :: d_step { may_publish && standby_has_all; store(gate, node[1 - gate]) }
  :: d_step { may_publish && WEAKEN == 1; store(gate, sandbox) }

  /* BfdEngine::run */
  :: d_step { runs(gate) && !has_failed[node[gate].id]; at_peer = node[gate].id }
  :: d_step { runs(1 - gate) && WEAKEN == 2; assert(false) }
  :: d_step { handshakes > 0 && !has_failed[handshakes]; has_failed[handshakes] = true; at_peer = 0 }
  :: d_step { runs(gate) && (has_failed[node[gate].id] || WEAKEN == 8); ended[gate] = true; is_timeout[gate] = true }
  :: d_step { runs(gate) && has_failed[node[gate].id]; ended[gate] = true; is_timeout[gate] = false }
  :: d_step { runs(1 - gate); ended[1 - gate] = true; is_timeout[1 - gate] = true }
#define reports (node[gate].up && ended[gate] && (is_timeout[gate] || WEAKEN != 10))
  :: d_step { reports; set(report, node[gate]); report_epoch = epoch }
  :: d_step { epoch > 0 && node[1 - gate].up && ended[1 - gate]; set(report, node[1 - gate]); report_epoch = epoch - 1 }

  /* Links::end_bfd */
  :: d_step {
       has_owner && !is_asking && report.up && (report_epoch == epoch || WEAKEN == 5) && sandbox.up &&
         report.discriminator == sandbox.discriminator && (report.serial == sandbox.serial || WEAKEN == 6);
       assert(at_peer != sandbox.id);
       sandbox.up = false;
       is_known_over[sandbox.id] = true
     }
  /* Links::adopt_bfd */
  :: d_step {
       has_owner && is_asking;
       is_asking = false;
       if
       :: node[gate].up &&
            (node[gate].discriminator != sandbox.discriminator || node[gate].serial > sandbox.serial || WEAKEN == 9) ->
          assert(ended[gate] || node[gate].discriminator != sandbox.discriminator || !is_known_over[node[gate].id]);
          set(sandbox, node[gate]);
          sandbox.up = !ended[gate];
          is_known_over[sandbox.id] = ended[gate]
       :: else
       fi
     }

  :: d_step { has_owner; has_owner = false }
  :: d_step { !has_owner && epoch < EPOCHS; has_owner = true; set(sandbox, shadow); forget(); next_epoch() }
  :: d_step {
       !has_owner && epoch < EPOCHS; has_owner = true;
       discriminators++; sandbox.up = false; sandbox.discriminator = discriminators; sandbox.serial = 0; sandbox.id = 0;
       forget(); next_epoch()
     }
  /* BfdEngine::follow */
  :: d_step {
       epoch < EPOCHS && (is_standby_loaded || WEAKEN == 11);
       gate = 1 - gate; ended[gate] = ended[gate] && WEAKEN == 7; is_standby_loaded = false; next_epoch()
     }

  :: d_step { assert(at_peer == 0 || runs(gate) && node[gate].id == at_peer) }
  :: d_step { sandbox.up && node[gate].up && is_same(sandbox, node[gate]) && ended[gate]; assert(reports) }
  od
}
