/*
 * One customer's ownership, as src/ownership builds it: see docs/ownership.md for the rules.
 *
 * Two gates, and two or three hosts. Controllers commit terms with any members at any time, so the model covers every
 * opinion that stale or competing leaders could hold; compare-and-set is what puts the terms in one order.
 * Nodes learn of terms late or never, and may suspect anyone. A Serve or a segment may arrive late, twice or
 * never, so each stays readable once it has been sent. A follower may have any state that any owner ever wrote.
 *
 * Left out: data packets and stand-ins, which have no voice; config revisions; and the marker, which only
 * makes a change of term lossless. A gate may here leave its term whenever asked, which includes that moment.
 *
 * -DWEAKEN=n breaks rule n, to show that the checks notice.
 */

#ifndef TERMS
#define TERMS 3
#endif
#ifndef HOSTS
#define HOSTS 3
#endif
#ifndef WRITES
#define WRITES 1 /* journal batches, beyond the one that each takeover writes */
#endif
#ifndef CRASHES
#define CRASHES 2
#endif
#ifndef WEAKEN
#define WEAKEN 0
#endif

#define GATES 2

#define NONE HOSTS
#define EPOCHS (2 * TERMS + 2)

/* Term t, from 1, has epochs 2t and 2t+1. A position is an epoch and a count of its batches, in one byte. */
#define term_of(e) ((e) / 2)
#define position(e, batches) ((e) * 4 + (batches))
#define epoch_of(p) ((p) / 4)
#define bit(n) (1 << (n))
#define higher(a, b) ((a) > (b) -> (a) : (b))
#define host_at(e) ((e) % 2 -> term[term_of(e)].shadow : term[term_of(e)].owner)

typedef Term {
  byte gate_id, owner, shadow;
  byte first_earlier /* it lists the terms from this one on as not known to be dead */
};

typedef Gate {
  bool gone;
  byte running; /* the epoch that it lets out; 0 if none */
  byte started; /* the latest term that it started */
  byte left;    /* it starts no term up to this one */
  byte mark;

  /* Its succession: the term to start, the earlier one that it is asking about, and what it has learned. */
  byte next, asking, found;
  byte awaited /* terms whose frames must expire first */
};

typedef Host {
  bool gone;
  byte serving; /* at this epoch; 0 if at none */
  byte latest;  /* that it has served at */
  byte left;    /* a bit for each term */
  byte wrote
};

typedef Epoch {
  bool served; /* a Serve has been sent, with this mark */
  byte mark;
  byte batches;
  byte base;   /* the position that its owner resumed from */
  bool expired
};

Term term[TERMS + 1];
Gate gate[GATES];
Host host[HOSTS + 1];
Epoch epoch[EPOCHS];
byte terms, seen_serving = 1, writes, crashes;

byte heard; /* the latest position that the peers have seen */

hidden byte older, each;
byte walk;

/* ---- Controllers */

inline commit_term(new_gate, new_owner, new_shadow) {
  terms++;
  term[terms].gate_id = new_gate;
  term[terms].owner = new_owner;
  term[terms].shadow = new_shadow;
  term[terms].first_earlier = seen_serving
}

#define hear_of(h) seen_serving = higher(seen_serving, term_of(host[h].latest))

active proctype controllers() {
  byte g, o, s;
  d_step { commit_term(0, 0, 1) } /* gates are alike and so are hosts, so the first term needs no choice */
  do
  :: atomic {
       terms < TERMS;
       select (g : 0 .. GATES - 1);
       select (o : 0 .. HOSTS - 1);
       if :: s = (o + 1) % HOSTS :: HOSTS == 3 -> s = (o + 2) % HOSTS :: s = NONE fi;
       if :: hear_of(0) :: hear_of(1) :: hear_of(2) :: skip fi;
       commit_term(g, o, s);
       g = 0; o = 0; s = 0
     }
  od
}

/* ---- Gates */

#define self gate[me]
#define asked term[self.asking]
#define has_left(h, t) ((host[h].left & bit(t)) != 0)
#define is_out(h) ((h) == NONE || host[h].gone || has_left(h, self.asking))
#define serve(e) self.running = e; epoch[self.running].served = true; epoch[self.running].mark = self.mark
#define forget_succession self.next = 0; self.asking = 0; self.found = 0; self.awaited = 0

/* On to the next older term of another gate, unless the mark shows that the one just settled had started. */
inline ask_next() {
  older = (self.found % 4 != 0 && term_of(epoch_of(self.found)) >= self.asking -> 0 : self.asking - 1);
  do
  :: older > 0 && term[older].gate_id == me -> older--
  :: else -> break
  od;
  self.asking = (older >= term[self.next].first_earlier && older > self.started -> older : 0)
}

/* A host leaves when it is asked. One that is gone has left, but says nothing of what it did (rule 3). */
#define ask_host(h) \
  d_step { \
    self.asking != 0 && !is_out(h); \
    host[h].left = host[h].left | bit(self.asking); \
    host[h].serving = (term_of(host[h].serving) == self.asking -> 0 : host[h].serving) \
  }
#define crash_host(h) d_step { self.asking != 0 && crashes < CRASHES && !is_out(h); crashes++; host[h].gone = true; host[h].serving = 0 }
#define take_testimony(h) \
  self.found = ((h) == NONE || has_left(h, self.asking) -> higher(self.found, host[h].wrote) \
                                                        : (WEAKEN == 3 -> self.found : position(2 * self.next, 0)))

#define begin_succession(t) \
  d_step { \
    (t) <= terms && term[((t) <= TERMS -> (t) : 0)].gate_id == me && (t) > self.left && (t) > self.next; \
    forget_succession; self.next = t; self.asking = t; ask_next() \
  }

/* Promise 2: the peers never hear an old owner after a newer one. */
#define let_out(e) \
  d_step { \
    self.running != 0 && epoch[e].batches != 0 && !epoch[e].expired; \
    assert((e) >= epoch_of(heard)); \
    heard = position(e, epoch[e].batches); \
    self.mark = higher(self.mark, heard) \
  }

active [GATES] proctype gates() provided (!gate[_pid - 1].gone) {
  byte me = _pid - 1;
  do
  :: begin_succession(1) :: begin_succession(2) :: begin_succession(3) :: begin_succession(4)

  /* Rule 2: a term is dead when its gate has left it... */
  :: d_step {
       self.asking != 0 && !gate[asked.gate_id].gone;
       gate[asked.gate_id].left = higher(gate[asked.gate_id].left, self.asking);
       gate[asked.gate_id].running = (term_of(gate[asked.gate_id].running) == self.asking -> 0 : gate[asked.gate_id].running);
       self.found = higher(self.found, gate[asked.gate_id].mark);
       ask_next()
     }
  /* A crash is like a long pause until someone asks, so it need not be modelled before then. */
  :: d_step { self.asking != 0 && crashes < CRASHES && !gate[asked.gate_id].gone; crashes++; gate[asked.gate_id].gone = true }
  :: crash_host(asked.owner) :: crash_host(asked.shadow)
  /* ...or all its hosts have. */
  :: ask_host(asked.owner) :: ask_host(asked.shadow)
  :: d_step {
       self.asking != 0 && (gate[asked.gate_id].gone || (is_out(asked.owner) && (WEAKEN == 2 || is_out(asked.shadow))));
       take_testimony(asked.owner);
       if :: WEAKEN != 2 || is_out(asked.shadow) -> take_testimony(asked.shadow) :: else fi;
       self.awaited = self.awaited | (gate[asked.gate_id].gone || WEAKEN == 4 -> 0 : bit(self.asking));
       ask_next()
     }

  /* Rule 4: it waits until what those hosts sent has expired, and then leaves its own term for the next. */
  :: d_step {
       self.next > self.left && self.asking == 0;
       for (each : 2 .. EPOCHS - 1) {
         epoch[each].expired = epoch[each].expired || (epoch[each].batches != 0 && (self.awaited & bit(term_of(each))) != 0)
       }
       self.mark = higher(self.mark, self.found);
       self.started = self.next;
       self.left = self.next;
       serve(2 * self.next);
       forget_succession
     }

  /* Rule 1. A host whose copy is the only one that can resume is promoted in the same way. */
  :: d_step { self.running != 0 && self.running % 2 == 0 && host_at(self.running + 1) != NONE; serve(self.running + 1) }

  :: let_out(self.running)
#if WEAKEN == 1
  :: let_out(self.running & ~1)
#endif
  od
}

/* ---- Hosts */

#define write epoch[host[me].serving].batches++; host[me].wrote = position(host[me].serving, epoch[host[me].serving].batches)

/* Rule 5: a copy that resumes has all that the peers have heard, from the same history, or has connections of its
   own that they have yet to hear of. Nothing is asked of a host that has been overtaken and will never be heard. */
inline check_resume() {
  walk = copy;
  do
  :: epoch_of(walk) > epoch_of(heard) && epoch[epoch_of(walk)].base != 0 -> walk = epoch[epoch_of(walk)].base
  :: else -> break
  od;
  assert(e < epoch_of(heard) || walk >= heard)
}

#define may_serve(n) ((n) < EPOCHS && epoch[(n) % EPOCHS].served && host_at((n) % EPOCHS) == me && (n) > host[me].latest && !has_left(me, term_of(n)))

active [HOSTS] proctype hosts() provided (!host[_pid - 1 - GATES].gone) {
  byte me = _pid - 1 - GATES, e, copy;
  do
  :: d_step { host[me].serving != 0 && writes < WRITES; writes++; write }
  :: atomic {
       if
       :: may_serve(2) -> e = 2 :: may_serve(3) -> e = 3 :: may_serve(4) -> e = 4 :: may_serve(5) -> e = 5
       :: may_serve(6) -> e = 6 :: may_serve(7) -> e = 7 :: may_serve(8) -> e = 8 :: may_serve(9) -> e = 9
       fi;
       do /* it has a copy from some earlier position and resumes, or else it restarts */
       :: copy + 1 < position(e, 0) -> copy++
       :: copy % 4 != 0 && copy % 4 <= epoch[epoch_of(copy)].batches && (WEAKEN == 5 || copy >= epoch[e].mark) ->
            check_resume();
            epoch[e].base = copy;
            break
       :: copy + 1 == position(e, 0) -> break
       od;
       host[me].serving = e;
       host[me].latest = e;
       write;
       e = 0; copy = 0; walk = 0
     }
  od
}
