/*
 * Which of the two borders' copies of a route a sandbox uses (rules 1 to 8 of src/border/rules.md), in one RD.
 *
 * A route has no version. It is absent, or in one of two states that are equally good, a worse one or a better one.
 * No state comes twice, as no design could then tell a border that is level from one that is behind. With -DFLAPS=1 one
 * route goes back and forth instead, and no border skips a state. A short hold may end between any two steps.
 *
 * -DWORLD=n says how the two streams come about, and what is checked:
 *   1  Lag. Both pass on one history in its order, and each may skip a state that has been replaced. No route goes back,
 *      unless a short hold has ended on a copy that is better than what is in use. Level borders need no timer.
 *   2  Drain. The same, but one border's reflector lowers the preference of all its routes. When the two are level, the
 *      other's copy is in use.
 *   3  Return. As 1, but one border loses all its routes, and gets them again while they go on changing. With
 *      -DNOTICE=1 it says that it has lost a peer.
 *   4  Each border says what it likes, and long holds end too. A route in use stays while either has it. With no short
 *      hold it is as good as either copy.
 *   5  Stall. One border says no more. The other's good news is in use at once.
 *
 * -DRULE=n is the design:
 *   0  these rules
 *   1  plain BGP: the two copies compete
 *   2  follow one border, and change only when it has lost its routes; the other's copy fills a gap after a short hold
 *   3  the rules of release 0.2.1 where they differ most, which is weakenings 1 to 4 together
 *
 * -DWEAKEN=n breaks one rule, to show that the checks notice:
 *   1  bad news holds the other copy back too, and for long
 *   2  copies that differ only in their preference do not match
 *   3  a stand-in, and a copy that changes while it is held, wait only for a short time
 *   4  a withdrawal that was owed says nothing of the other border
 *   5  a replaced copy is not held back
 *   6  no border is ever known to be behind
 *   7  no copy stands in
 *   8  a hold that makes the route worse is long too
 *   9  a copy that outlasts bad news is not marked
 *  10  any withdrawal pays a debt, whichever route that was for
 *  11  of two new copies that would wait for each other, the later to come counts
 *  12  a border that has lost a peer is trusted if it was the last to withdraw a route
 */

#ifndef WORLD
#define WORLD 1
#endif
#ifndef RULE
#define RULE 0
#endif
#ifndef WEAKEN
#define WEAKEN 0
#endif
#ifndef NOTICE
#define NOTICE 0
#endif
#ifndef FLAPS
#define FLAPS 0
#endif
#ifndef ROUTES
#define ROUTES (2 - FLAPS)
#endif
#ifndef CHANGES
#define CHANGES 3
#endif
#define weak(n) (WEAKEN == (n) || (RULE == 3 && (n) <= 4))

#define NONE 0
#define WORSE 3
#define BETTER 4
#define DRAINED 8 /* added to a state */
#define route_of(v) ((v) % DRAINED)
#define merit(v) merits[v]
hidden byte merits[13] = {0, 5, 5, 4, 6, 0, 0, 0, 0, 2, 2, 1, 3};

/* Why a copy is marked. The first two count. */
#define FREE 0
#define OVERTAKEN 1
#define REPLACED 2 /* these two holds are long */
#define UNCONFIRMED 3
#define IN_DOUBT 4
#define STANDS_IN 5

#define at(side, route) ((side) * ROUTES + (route))
byte copy[2 * ROUTES], hold[2 * ROUTES];
bool lags[2], may_echo[2], has_paid[2], is_mixed[2];
byte owed[2];
bit last_in_use[ROUTES], followed;

#define is_live(c) (copy[c] != NONE && hold[c] != STANDS_IN)
#define counts(c) (copy[c] != NONE && hold[c] <= OVERTAKEN)
#define is_held(c) (hold[c] >= REPLACED && hold[c] <= IN_DOUBT)
#define may_be_newer(c) (is_held(c) && hold[c] != REPLACED)
#define is_orphan(c, twin) (hold[c] == OVERTAKEN && !is_live(twin))
#define usable(c) (is_held(c) -> NONE : copy[c])
#define waits(side) (lags[side] || (!weak(4) && (may_echo[side] || has_paid[1 - (side)])))

/* The history, and how far each border and the sandbox have come in it. */
byte changed[CHANGES], state[CHANGES], changes, first[ROUTES];
byte passed[2], used_since[ROUTES];
bool has_sent[2 * ROUTES], is_drained, is_excused;
byte phase; /* of border 0 in world 3: whole, losing, lost, returning, whole again */

hidden byte s, r, v, own, other, j, before, in_use, truth;
hidden byte is_match, is_news, was_alone, is_new, replaces, is_harmless, leads, was_owed;

inline choose() { in_use = (merit(usable(ROUTES + r)) > merit(usable(r)) -> usable(ROUTES + r) : usable(r)) }
inline set(c, to, why) { copy[c] = to; hold[c] = why }
inline release(c) { hold[c] = FREE }
inline drop_stand_in() { if :: hold[other] == STANDS_IN -> set(other, NONE, FREE) :: else fi }
inline note_that_other_lags() { if :: !lags[s] && !weak(6) -> lags[1 - s] = true :: else fi }

/* Change::settle */
inline settle(debtor, how) {
  if
  :: owed[debtor] > 0 ->
    owed[debtor]--; how = true;
    if :: has_paid[debtor] && is_mixed[debtor] -> may_echo[1 - (debtor)] = true :: else fi;
    if :: owed[debtor] == 0 -> has_paid[debtor] = false; is_mixed[debtor] = false :: else fi
  :: else
  fi
}

/* Change::give_way */
inline give_way() {
  if
  :: usable(own) != NONE && is_held(other) -> release(other)
  :: else -> drop_stand_in()
  fi;
  set(own, NONE, FREE)
}

/* Change::lead */
inline lead() {
  replaces = counts(other) && ((is_live(own) && copy[own] == copy[other]) || hold[other] == OVERTAKEN || hold[own] == OVERTAKEN);
  is_harmless = merit(copy[other]) <= merit(v) || weak(1);
  set(own, v, FREE);
  if
  :: replaces && !is_harmless -> hold[other] = (weak(9) -> FREE : OVERTAKEN)
  :: replaces && is_harmless && !weak(5) -> hold[other] = REPLACED
  :: is_news && is_held(other) ->
    if :: !weak(3) -> hold[other] = (is_harmless || weak(8) -> UNCONFIRMED : IN_DOUBT) :: else fi
  :: else -> drop_stand_in()
  fi
}

/* Change::follow */
inline follow() {
  is_harmless = merit(v) <= merit(usable(other)) || weak(8);
  copy[own] = v;
  hold[own] = (is_harmless && !weak(3) -> UNCONFIRMED : IN_DOUBT)
}

/* Change::may_lead */
inline decide() {
  if
  :: hold[own] == STANDS_IN -> leads = true
  :: counts(other) && hold[own] == OVERTAKEN -> leads = !lags[s] && merit(v) > merit(copy[other])
  :: counts(other) && hold[own] != OVERTAKEN && hold[own] != STANDS_IN ->
    leads = counts(own) && !(lags[s] && copy[own] == copy[other])
  :: else ->
    leads = counts(own) ||
            (hold[other] != STANDS_IN && (!waits(s) || (hold[other] == IN_DOUBT && (last_in_use[r] == s || weak(11)))))
  fi
}

/* Change::announce */
inline announce() {
  is_new = !is_live(own);
  is_news = is_new || v != copy[own];
  is_match = is_live(other) && (v == copy[other] ||
             (!weak(2) && route_of(v) == route_of(copy[other]) && (is_new || route_of(v) != route_of(copy[own]))));
  if :: is_orphan(other, own) -> settle(1 - s, is_mixed[1 - s]) :: else fi;
  was_alone = may_be_newer(own) ||
              (is_live(own) && hold[own] == FREE && (!counts(other) || (hold[other] == OVERTAKEN && v == copy[other])));
  if :: was_alone && is_news && !(may_be_newer(other) && is_match) -> note_that_other_lags() :: else fi;
  decide();
  if
  :: is_match -> set(own, v, FREE); release(other)
  :: !is_match && leads -> lead()
  :: else -> if :: hold[other] == IN_DOUBT || hold[other] == OVERTAKEN -> release(other) :: else fi; follow()
  fi
}

/* Change::withdraw and Change::note_withdrawal */
inline withdraw() {
  if
  :: hold[own] == STANDS_IN
  :: else ->
    if :: may_be_newer(own) -> note_that_other_lags() :: else fi;
    if :: counts(own) && !counts(other) -> last_in_use[r] = (NOTICE && phase > 0 && is_orphan(own, other) -> 1 : s) :: else fi;
    was_owed = owed[s] > 0 && !is_live(other) && (hold[own] == OVERTAKEN || weak(10));
    if
    :: counts(own) && counts(other) && hold[own] == FREE -> hold[other] = OVERTAKEN; owed[1 - s]++
    :: counts(own) && was_owed -> settle(s, has_paid[s])
    :: counts(own) && !counts(other) && !was_owed ->
      may_echo[1 - s] = !weak(6);
      if :: hold[own] == FREE && !may_be_newer(other) -> note_that_other_lags() :: else fi
    :: else
    fi;
    if :: NOTICE && phase > 0 && !is_live(other) && (s == 1 || !weak(12)) -> may_echo[0] = true :: else fi;
    if
    :: counts(own) && is_held(other) && !weak(7) -> hold[own] = STANDS_IN
    :: else -> set(own, NONE, FREE); drop_stand_in()
    fi
  fi
}

inline follow_one() {
  set(own, v, (s == followed || v == NONE -> FREE : IN_DOUBT));
  if :: s == followed && copy[other] != NONE -> hold[other] = (v == NONE -> IN_DOUBT : REPLACED) :: else fi;
  if :: s != followed && v != NONE && copy[other] != NONE -> hold[own] = REPLACED :: else fi
}

/* Sets `truth` to the route's state after so many changes. */
inline look_up(count) {
  truth = first[r];
  for (j : 0 .. CHANGES - 1) { if :: j < count && changed[j] == r -> truth = state[j] :: else fi }
}

inline check() {
  choose();
  if
  :: (WORLD == 1 || WORLD == 3) && !is_excused ->
    do
    :: look_up(used_since[r]);
       if :: truth == in_use -> break :: else -> used_since[r]++; assert(used_since[r] <= changes) fi
    od; skip
  :: WORLD == 4 -> assert(before == NONE || in_use != NONE || (!is_live(at(0, r)) && !is_live(at(1, r))))
  :: else
  fi
}

/* The sandbox reads that border `s` has state `v` of route `r`. */
inline receive() {
  own = at(s, r); other = at(1 - s, r); choose(); before = in_use;
  if
  :: RULE == 1 -> copy[own] = v
  :: RULE == 2 -> follow_one()
  :: else ->
    if
    :: v == NONE -> withdraw()
    :: v != NONE && hold[own] == OVERTAKEN && (v == copy[own] || !is_live(other)) ->
      is_mixed[s] = is_mixed[s] || (v != copy[own] && owed[s] > 0);
      copy[own] = v
    :: else -> announce()
    fi
  fi;
  check()
}

/* Change::end_hold */
inline end_hold() {
  own = at(s, r); other = at(1 - s, r); choose(); before = in_use;
  is_excused = is_excused || ((WORLD == 1 || WORLD == 3) &&
      merit(copy[(hold[own] == STANDS_IN -> other : own)]) > merit(before));
  if :: hold[own] == STANDS_IN -> give_way() :: else -> release(own); drop_stand_in() fi;
  check()
}

#define is_timed(c) (hold[c] > OVERTAKEN && !(RULE == 2 && hold[c] == REPLACED))
#define is_short(c) (hold[c] == IN_DOUBT || (hold[c] == STANDS_IN && weak(3)))
#define is_level (passed[0] == changes && passed[1] == changes)

inline check_at_rest() {
  for (r : 0 .. ROUTES - 1) {
    own = at(0, r); other = at(1, r);
    look_up(changes); choose();
    if
    :: (WORLD == 1 || WORLD == 3) && is_level && phase % 4 == 0 && !is_excused -> assert(in_use == truth)
    :: WORLD == 2 && is_level -> assert(in_use == truth)
    :: WORLD == 4 && !is_short(own) && !is_short(other) ->
      assert(!is_live(own) || merit(in_use) >= merit(copy[own]));
      assert(!is_live(other) || merit(in_use) >= merit(copy[other]));
      assert((in_use != NONE) == (is_live(own) || is_live(other)))
    :: else
    fi
  }
}

#define as_sent(side, value) ((side) == 0 && is_drained && (value) != NONE -> (value) + DRAINED : (value))

/* A border skips only a state that has been replaced, and says nothing of a route that is as it last said. */
inline pass_on() {
  s = side; r = changed[passed[s]]; v = as_sent(s, state[passed[s]]); passed[s]++;
  is_new = true;
  for (j : 0 .. CHANGES - 1) { if :: j >= passed[s] && j < changes && changed[j] == r -> is_new = false :: else fi };
  if
  :: (is_new || !skips) && v != (is_live(at(s, r)) -> copy[at(s, r)] : NONE) -> receive()
  :: else
  fi
}

inline change() {
  r = route; look_up(changes);
  is_new = value == NONE || value != first[r];
  for (j : 0 .. CHANGES - 1) { if :: j < changes && changed[j] == r && state[j] == value && value != NONE -> is_new = false :: else fi };
  if :: FLAPS -> is_new = changes == 0 || value == first[r] || value == state[0] :: else fi;
  if :: truth != value && is_new -> changed[changes] = r; state[changes] = value; changes++ :: else fi
}

/* A step for each route, of which border 0's table has so far had none. */
inline resend(anew) { s = 0; r = route; v = anew; has_sent[r] = true; if :: v != NONE || is_live(r) -> receive() :: else fi }
inline next_phase() { phase++; for (j : 0 .. ROUTES - 1) { has_sent[j] = false }; skip }
#define has_sent_all (has_sent[0] && has_sent[ROUTES - 1])

inline pick(x, most) { do :: x < most -> x++ :: break od; skip }

/* Without a notice one route must stay. If none did, both borders might as well have lost them all. */
#define stays(route) (WORLD == 3 && !NOTICE && (route) == ROUTES - 1)
#define may_pass_on (side == 0 -> phase % 4 == 0 : phase != 1 || NOTICE)

active proctype site() {
  byte route, value, side;
  bit skips;
  atomic {
    for (route : 0 .. ROUTES - 1) {
      pick(value, 1);
      first[route] = (stays(route) -> 1 : value); value = 0;
      copy[at(0, route)] = first[route]; copy[at(1, route)] = first[route];
      if :: RULE == 2 && first[route] != NONE -> hold[at(1, route)] = REPLACED :: else fi
    };
    route = 0; value = 0
  }
  do
  :: atomic {
      !is_excused;
      pick(route, ROUTES - 1);
      if
      :: WORLD <= 3 && changes < CHANGES ->
        pick(value, BETTER);
        d_step { if :: !stays(route) || value != NONE -> change() :: else fi }
      :: WORLD <= 3 ->
        pick(side, 1);
        pick(skips, 1 - FLAPS);
        d_step { if :: passed[side] < changes && may_pass_on -> pass_on() :: else fi }
      :: WORLD == 2 && !has_sent[route] ->
        d_step { is_drained = true; r = route; look_up(passed[0]); truth = as_sent(0, truth); resend(truth) }
      :: WORLD == 3 && phase == 0 && is_level ->
        d_step {
          next_phase();
          if :: RULE == 2 -> followed = 1; for (r : 0 .. ROUTES - 1) { release(at(1, r)) }; skip :: else fi
        }
      :: WORLD == 3 && phase == 1 && !has_sent[route] -> d_step { resend(NONE) }
      :: WORLD == 3 && (phase == 1 || phase == 2) -> passed[0] = changes /* the table that it is to be sent */
      :: WORLD == 3 && phase == 1 && has_sent_all -> d_step { next_phase() }
      :: WORLD == 3 && phase == 2 -> d_step { next_phase() }
      :: WORLD == 3 && phase == 3 && !has_sent[route] -> d_step { r = route; look_up(passed[0]); resend(truth) }
      :: WORLD == 3 && phase == 3 && has_sent_all -> d_step { next_phase() }
      :: WORLD == 4 && changes < 2 * CHANGES ->
        pick(side, 1);
        pick(value, BETTER);
        d_step { changes++; s = side; r = route; v = value; receive() }
      :: WORLD == 5 && changes == 0 ->
        pick(side, 1);
        d_step { changes++; s = side; r = route; v = BETTER; receive(); assert(in_use == v) }
      :: true ->
        pick(side, 1);
        d_step {
          s = side; r = route;
          if :: is_short(at(s, r)) || (WORLD == 4 && is_timed(at(s, r))) -> end_hold() :: else fi
        }
      fi;
      d_step { check_at_rest(); route = 0; value = 0; side = 0; skips = 0 }
    }
  od
}
