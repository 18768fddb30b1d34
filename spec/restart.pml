/*
 * The timing of the restarting side (docs/restarts.md), in ticks of 5 s.
 *
 * A sender, which is a sandbox or a border, has given one route to one peer. The route can die at any time, and the
 * sender can be lost and replaced any number of times. The peer is the most patient that the RFCs allow: it keeps the route
 * until End-of-RIB for as long as a session is up, and starts its timers again whenever one ends.
 *
 * The peer must not have the route more than 120 s after it has died.
 *
 * -DOFFER=n and -DPATIENCE=n make the sender a border, which passes on a lost client's route for PATIENCE ticks.
 * -DAGES=1 makes the peer another site's border, which is told when that route must go.
 * -DSHORT=n is the least that the peer lets a replacement offer.
 * -DFLAPS=1 lets a session end while the sender lives, and -DSLOW=1 lets withdrawals take long. Each breaks the promise
 * if the sender is then lost before the peer has been told: journal/bugs/sender-lost-while-it-tells-a-peer.md.
 *
 * -DWEAKEN=n breaks rule n, to show that the check notices.
 */

#ifndef WEAKEN
#define WEAKEN 0
#endif
#ifndef OFFER
#define OFFER 22
#endif
#ifndef PATIENCE
#define PATIENCE 0
#endif
#ifndef SHORT
#define SHORT 6
#endif
#ifndef AGES
#define AGES 0
#endif
#ifndef FLAPS
#define FLAPS 0
#endif
#ifndef SLOW
#define SLOW 0
#endif

#define PROMISE 24
#define WHOLE 22
#define END_OF_RIB_AFTER (WHOLE - (WEAKEN == 4 -> 0 : SHORT))
#define NEVER 255

/* The truth. */
bool is_dead;
byte age;

/* The peer. Its timer runs while there is no session. */
bool holds = true, knows_age;
byte timer;

/* The session, and whether its OPEN had the F bits. */
bool is_up = true, keeps = true;
byte offer = OFFER;

/* The sender. `since` is how long ago T was. It `has_sent` the route if it would withdraw it by name. */
byte since = NEVER;
bool is_replacement, is_renewing, in_table = true, has_sent = true, owes_withdrawal;

inline end_session() {
  if
  :: is_up -> timer = offer
  :: else
  fi;
  is_up = false
}

/* Rule 2 */
inline forget_what_was_sent() {
  if
  :: since == NEVER || WEAKEN == 2 -> since = 0
  :: else
  fi;
  if
  :: is_dead && (in_table || owes_withdrawal) && age > since && WEAKEN != 7 -> since = age
  :: else
  fi;
  has_sent = false;
  owes_withdrawal = false;
  is_renewing = false
}

#define must_drop (is_dead && in_table && age >= PATIENCE + (WEAKEN == 1 -> 3 : 0))
#define must_withdraw (is_up && owes_withdrawal && age > (SLOW -> WHOLE : PATIENCE))
#define must_tell_age (AGES && is_up && is_dead && (in_table || owes_withdrawal) && !knows_age && age >= WHOLE - OFFER && WEAKEN != 9)
#define must_reset (is_up && keeps && since != NEVER && since > END_OF_RIB_AFTER && WEAKEN != 5)

active proctype site() {
  do
  :: d_step { !is_dead; is_dead = true }
  :: d_step { !is_dead && !in_table; in_table = true }
  :: d_step { is_dead && in_table; in_table = false; owes_withdrawal = has_sent; has_sent = false }
  :: d_step { is_up && owes_withdrawal; owes_withdrawal = false; holds = false }
  /* Rule 9. A route that is already overdue is sent only after its age. */
  :: d_step { must_tell_age; knows_age = true }
  :: d_step { is_up && in_table && !has_sent && !must_tell_age; has_sent = true; holds = true }
  /* Both hosts are lost. */
  :: d_step { end_session(); forget_what_was_sent(); in_table = false; is_replacement = true }
  :: d_step { FLAPS && is_up; end_session(); forget_what_was_sent() }
  /* Rules 3 and 6: Recovery::offer, and border::Peer::offer */
  :: d_step {
       !is_up;
       keeps = since == NEVER || since < END_OF_RIB_AFTER;
       offer = (is_replacement && keeps && WEAKEN != 3 -> SHORT : OFFER);
       holds = holds && (keeps || WEAKEN == 6);
       is_up = true;
       is_renewing = false;
       timer = 0
     }
  /* Rule 4: End-of-RIB arrives. */
  :: d_step {
       is_up && since != NEVER;
       holds = holds && (has_sent || owes_withdrawal);
       since = NEVER;
       is_replacement = false
     }
  /* Rule 5 */
  :: d_step { must_reset; end_session(); forget_what_was_sent() }
  /* Rule 8. The peer is back within the tick, or else this is a flap. */
  :: d_step {
       PATIENCE > 0 && is_up && since == NEVER && offer < OFFER && !owes_withdrawal;
       end_session();
       if
       :: WEAKEN == 8 -> forget_what_was_sent()
       :: else
       fi;
       is_renewing = true
     }
  :: d_step {
       !must_drop && !must_withdraw && !must_tell_age && !must_reset && !is_renewing;
       if
       :: is_dead && age <= PROMISE -> age++
       :: else
       fi;
       if
       :: since <= PROMISE -> since++
       :: else
       fi;
       assert(!holds || age <= PROMISE);
       if
       :: timer > 0 -> timer--; holds = holds && timer > 0
       :: else
       fi;
       holds = holds && !(knows_age && age >= WHOLE && !(is_up && has_sent))
     }
  od
}
