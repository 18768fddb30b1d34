/*
 * One customer's ownership, as src/ownership builds it. docs/ownership.md has the rules, and each step below names the
 * function that takes it.
 *
 * Controllers commit terms with any members at any time, so the model covers every opinion that stale or competing
 * leaders could hold; compare-and-set is what puts the terms in one order. Nodes learn of terms late or never, and may
 * suspect anyone. A Serve or a segment may arrive late, twice or never, so each stays readable once it has been sent.
 * A follower may have any state that any owner ever wrote.
 *
 * With -DCONFIG=1 there is one change of config, which each host gets late or never.
 *
 * With -DLEASES=1 each gate has a kernel program, which forwards whatever its process does: also while that takes no
 * step, and after it has ended. The program has every grant that has not been both revoked and waited out. lease.pml has
 * the clocks and datagrams behind those two words, and table.pml what the program forwards by.
 *
 * Left out: all failure detection; and the marker, which only makes a change of term lossless. A member may
 * here leave a term whenever it is asked, which includes those moments.
 *
 * -DWEAKEN=n breaks one rule, to show that the checks notice:
 *    1  a gate lets the owner out after it has promoted the shadow
 *    2  a term counts as dead when its owner alone has left
 *    3  a host that is gone counts as having written nothing
 *    4  nobody waits for the expiry
 *    5  a successor resumes TCP below the high-water mark
 *    6  the veto of a term's gate alone bars its standby
 *    7  the veto of one host alone bars the standby
 *    8  a standby starts on leave that was given to another successor
 *    9  a standby counts a member that is gone as having consented
 *   10  the next owner skips the expiry because it was the last term's owner by name
 *   11  a gate promotes before the expiry that it skipped has run out
 *   12  a gate's LeaveAck leaves out the expiry that it skipped
 *   13  a gate that is gone spares its successor the expiry
 *   14  hosts that wrote nothing in the oldest listed term are taken to show that nothing was written before it
 *   15  a shadow speaks for both hosts although it has not been promoted
 *   16  the veto of an owner that a promotion has deposed still counts
 *   17  a standby ceases to wait for the expiry although the old gate has not left
 *   18  an owner acts on config that its gate has not noted (needs CONFIG)
 *   19  a gate promotes a shadow that lacks the noted config (needs CONFIG)
 *   20  a gate starts a term under a host that lacks it (needs CONFIG)
 *   21  a gate promotes without a pledge
 *   22  a gate starts a term under its shadow without a pledge
 *   24  a member pledges although it has left
 *   25  a gate gives a pledge back although it has promoted
 *   26  the owner and the standby end a term although one of them is pledged
 *   27  the owner ends a term without the standby
 *   28  the shadow and the standby end a term, as they would have to when gate and owner are both silent
 *   29  a gate that still runs its term shows that no later one has started, although its owner has not answered
 *   30  a standby takes no evidence from the shadow, although it or the owner is pledged
 * These need LEASES:
 *   31  a standby does not wait for the owner's grant
 *   32  the shadow's grant is enough, although the term has a standby
 *   33  the standby's grant is enough, without the leader's
 *   34  the leader's grant is enough, although the term has a standby
 *   35  the owner's grant still counts after a promotion
 *   36  a standby does not wait for its own grant
 *   37  nobody waits for the leader's grant
 *   38  nobody waits for the grant of a host that is gone
 *   39  nobody waits for the program of a gate that is gone
 *   40  a gate leaves for another gate's term without a fence
 *   41  nobody waits for a gate that has left for a term of its own, and forwards on
 *   42  the leader's grant counts beside the shadow's, although the standby may start a later term
 */

#ifndef TERMS
#define TERMS 2 /* that controllers commit; each may bring a standby term */
#endif
#ifndef STANDBYS
#define STANDBYS TERMS /* so many of the first terms may have one */
#endif
#ifndef BARE
#define BARE 0 /* but they come after so many that have none */
#endif
#ifndef GATES
#define GATES 3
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
#ifndef CONFIG
#define CONFIG 0
#endif
#ifndef LEASES
#define LEASES 0
#endif
#ifndef WEAKEN
#define WEAKEN 0
#endif

#define NONE HOSTS
#define SLOTS (TERMS + STANDBYS)
#define EPOCHS (2 * SLOTS + 2)

/* Term t, from 1, has epochs 2t and 2t+1. A position is an epoch and a count of its batches, in one byte. */
#define term_of(e) ((e) / 2)
#define position(e, batches) ((e) * 4 + (batches))
#define epoch_of(p) ((p) / 4)
#define is_written(p) ((p) % 4 != 0)
#define bit(n) (1 << (n))
#define below(n) (bit(n) - 2)
#define higher(a, b) ((a) > (b) -> (a) : (b))
#define host_at(e) ((e) % 2 -> term[term_of(e)].shadow : term[term_of(e)].owner)

typedef Term {
  byte gate_id, owner, shadow;
  bool is_standby;   /* of the term before it */
  bool pledged;      /* by its owner or its standby, to its gate */
  byte lapsed;       /* the grants to its gate that have been waited out */
  byte first_earlier /* it lists the terms from this one on as not known to be dead */
};

/* LeftTerms: a bit for each term that a member has left, and for how. It forgets how once a later term has started. */
#define LEFT_TERMS byte left; byte consented; byte vetoed
#define has_left(m, t) ((m.left & bit(t)) != 0)
#define has_consented(m, t) ((m.consented & bit(t)) != 0)
#define has_vetoed(m, t) ((m.vetoed & bit(t)) != 0)
#define has_standby(t) ((t) < terms && term[((t) < SLOTS -> (t) + 1 : 0)].is_standby)
#define leave(m, t, successor) \
  m.consented = m.consented | (has_standby(t) && (successor) == (t) + 1 -> bit(t) : 0); \
  m.vetoed = m.vetoed | (has_standby(t) && (successor) != (t) + 1 -> bit(t) : 0); \
  m.left = m.left | bit(t); \
  m.running = (term_of(m.running) == (t) -> 0 : m.running)
#define leave_below(m, t) m.left = m.left | below(t); m.consented = m.consented & ~below(t); m.vetoed = m.vetoed & ~below(t)

typedef Gate {
  LEFT_TERMS;
  bool gone;
  byte running; /* the epoch that it lets out; 0 if none */
  byte started; /* the latest term that it started */
  byte mark;
  byte owed;    /* terms whose frames must expire before it lets another host out */
  bool noted;   /* an owner may have acted on the change of config */
  byte program; /* the epoch whose lease its kernel program has; 0 after a fence */

  /* TermFencing: the term to start, the earlier one that it is asking about, and what it has learned. */
  byte next, asking, found;
  byte awaited
};

typedef Host {
  LEFT_TERMS;
  bool gone;
  byte running; /* the epoch at which it serves; 0 if none */
  byte latest;  /* that it has served at */
  byte wrote;
  bool has_config, has_acted
};

typedef Epoch {
  bool served; /* a Serve has been sent, with this mark */
  byte mark;
  byte batches;
  byte base;   /* the position that its owner resumed from */
  bool expired;
  bool noted;  /* a Serve has said so of the change of config */
  bool acts    /* its owner acts on that change */
};

Term term[SLOTS + 1];
Gate gate[GATES];
Host host[HOSTS + 1];
Epoch epoch[EPOCHS];
byte terms, commits, seen_started = 1, writes, crashes;

byte heard;             /* the latest position that the peers have seen */
byte heard_from[HOSTS]; /* the latest epoch at which they have heard each host */
byte changed_at;        /* the first epoch at which a packet has left by the changed config */
bool is_change_lost;    /* all who knew of that are gone */

hidden byte each, first, back;
byte walk;

/* ---- Controllers */

inline add_term(new_gate, new_owner, new_shadow, standby) {
  terms++;
  term[terms].gate_id = new_gate;
  term[terms].owner = new_owner;
  term[terms].shadow = new_shadow;
  term[terms].is_standby = standby;
  term[terms].first_earlier = seen_started
}

/* note_start: a gate or a host reports a term that has started, and the earlier ones are listed no more. */
#define hear_of(t) seen_started = higher(seen_started, t)

#define brings_standby (commits > BARE && commits <= BARE + STANDBYS)

active proctype controllers() {
  byte g, o, s;
  d_step { /* gates are alike and so are hosts, so the first term needs no choice */
    commits++;
    add_term(0, 0, 1, false);
    if :: brings_standby -> add_term(1, 0, 1, true) :: else fi
  }
  do
  :: atomic {
       commits < TERMS;
       commits++;
       select (g : 0 .. GATES - 1);
       select (o : 0 .. HOSTS - 1);
       if :: s = (o + 1) % HOSTS :: HOSTS == 3 -> s = (o + 2) % HOSTS :: s = NONE fi;
       if
       :: hear_of(term_of(host[0].latest)) :: hear_of(term_of(host[1].latest)) :: hear_of(term_of(host[2].latest))
       :: hear_of(gate[0].started) :: hear_of(gate[1].started) :: hear_of(gate[GATES - 1].started)
       :: skip
       fi;
       add_term(g, o, s, false);
       if
       :: brings_standby -> add_term((g + 1) % GATES, o, s, true)
       :: brings_standby && GATES == 3 -> add_term((g + 2) % GATES, o, s, true)
       :: !brings_standby
       fi;
       g = 0; o = 0; s = 0
     }
  od
}

/* ---- Gates */

#define self gate[me]
#define asked term[self.asking]
#define old_gate gate[asked.gate_id]
#define parent (self.asking - 1) /* if the term that is asked about is a standby term */
#define parents_gate gate[term[parent].gate_id]
#define is_failover (term[self.next].is_standby && self.asking == self.next - 1)
#define is_out(h) ((h) == NONE || host[h].gone || has_left(host[h], self.asking))
#define agrees(m) ((WEAKEN == 8 -> has_left(m, self.asking) : has_consented(m, self.asking)) || (WEAKEN == 9 && m.gone))
#define serve(e) self.running = e; self.program = LEASES * self.running; \
  epoch[self.running].served = true; epoch[self.running].mark = self.mark; \
  epoch[self.running].noted = self.noted
#define suits(h) (!self.noted || host[h].has_config)
#define forget_fencing self.next = 0; self.asking = 0; self.found = 0; self.awaited = 0

/* Time passes for all, so to wait out a term is to wait out the older ones too. */
#define expire(terms) \
  for (each : 2 .. EPOCHS - 1) { \
    epoch[each].expired = epoch[each].expired || (epoch[each].batches != 0 && (terms) >= bit(term_of(each))) \
  }

/* TermFencing::poll: on to the next older term, unless the mark shows that the one just settled had started. */
#define ask_next \
  self.asking = (is_written(self.found) && term_of(epoch_of(self.found)) >= self.asking -> 0 : self.asking - 1); \
  self.asking = (self.asking >= term[self.next].first_earlier && self.asking >= self.started -> self.asking : 0)

/* GateFsm::on_ready */
#define begin_fencing(t) \
  d_step { \
    (t) <= terms && term[((t) <= SLOTS -> (t) : 0)].gate_id == me && (t) > self.started && (t) != self.next && \
      !has_left(self, t); \
    forget_fencing; self.next = t; self.asking = t; ask_next \
  }

/* GateFsm::end_lease: rule 11. */
#define fence(g, t) g.program = (term_of(g.program) == (t) && term[t].gate_id != me && WEAKEN != 40 -> 0 : g.program)

/* HostFsm::on_leave_request and GateFsm::on_leave_request, for the term that is asked about or for its parent. */
#define ask(m, t) d_step { self.asking != 0 && !m.gone && !has_left(m, t); leave(m, t, self.next); fence(m, t) }
#define ask_host(h, t) d_step { self.asking != 0 && (h) != NONE && !host[h].gone && !has_left(host[h], t); leave(host[h], t, self.next) }

/* A process that is gone has forgotten what it left. A crash is like a long pause until someone asks, so it need not
   be modelled before then. */
#define end(m) crashes++; m.gone = true; m.running = 0; m.left = 0; m.consented = 0; m.vetoed = 0
#define crash(m) d_step { self.asking != 0 && crashes < CRASHES && !m.gone; end(m) }
#define crash_host(h) d_step { self.asking != 0 && crashes < CRASHES && (h) != NONE && !host[h].gone; end(host[h]) }

/* TermFencing::take_hosts_evidence. A host that is gone says nothing of what it wrote (rule 3). */
#define wrote_here(h) ((h) != NONE && has_left(host[h], self.asking) && term_of(epoch_of(host[h].wrote)) >= self.asking)
#define is_mute(h) ((h) != NONE && !has_left(host[h], self.asking) && WEAKEN != 3)
#define take_evidence(h) \
  if \
  :: wrote_here(h) -> self.found = higher(self.found, host[h].wrote); self.awaited = self.awaited | unexpired \
  :: else \
  fi; \
  self.noted = self.noted || (has_left(host[h], self.asking) && host[h].has_acted)
/* TermFencing::expiry. A gate that is gone leaves only what it owed itself, which a host of its term can date. */
#define unexpired \
  (WEAKEN == 4 || (WEAKEN == 13 && old_gate.gone) -> 0 \
   : (old_gate.gone && old_gate.started >= self.asking -> old_gate.owed : bit(self.asking)))
#define hides_earlier (self.asking > 1 && self.asking == term[self.next].first_earlier && WEAKEN != 14)
#define is_mark_lost \
  (is_mute(asked.shadow) && !is_shadow_barred || \
   (!wrote_here(asked.shadow) && (is_mute(asked.owner) || (hides_earlier && !wrote_here(asked.owner)))))

/* TermFencing::has_promoted_shadow_left. A promotion is for good, so the term has had one host since. The shadow
   is believed only with its gate's signature, which comes in the Serve. A shadow that lies can show that without having
   served. Weakening 15 is one that needs no signature. */
#define has_promoted_shadow_left \
  (asked.shadow != NONE && has_left(host[asked.shadow], self.asking) && \
   (epoch[2 * self.asking + 1].served || WEAKEN == 15))

/* Rule 8: where there is a standby, the shadow acts only on a pledge. So an owner and a standby that have both left, and
   are not pledged, know that it never will. TermFencing::is_shadow_barred */
#define standbys_gate(t) gate[term[((t) < SLOTS -> (t) + 1 : 0)].gate_id]
#define may_use_shadow(t) (!has_standby(t) || term[t].pledged)
#define is_shadow_barred \
  (has_standby(self.asking) && (!asked.pledged || WEAKEN == 26) && \
   (has_left(host[asked.owner], self.asking) || WEAKEN == 28 && has_left(host[asked.shadow], self.asking)) && \
   (has_left(standbys_gate(self.asking), self.asking + 1) || WEAKEN == 27))

/* TermFencing::is_shadow_unused. Without a pledge the shadow has written nothing in the term, whatever it says. The
   standby that is taking over knows that of itself. */
#define is_shadow_unused \
  (is_shadow_barred || is_failover && has_left(host[asked.owner], self.asking) && (!asked.pledged || WEAKEN == 30))

/* Pledge::take. A member that is gone has forgotten its pledge, and also that it left. */
#define may_pledge(m, t) (!m.gone && (!has_left(m, t) || WEAKEN == 24))
#define pledge(t) \
  d_step { \
    (t) != 0 && has_standby(t) && term[t].shadow != NONE && !term[t].pledged && \
      (may_pledge(host[term[t].owner], t) || may_pledge(standbys_gate(t), (t) + 1)); \
    term[t].pledged = true \
  }

/* HeldGrants::lease: rules 10 and 12. */
#define OWNERS 1
#define SHADOWS 2
#define STANDBYS_GRANT 4
#define LEADERS_WITH_STANDBY 8
#define LEADERS_WITH_SHADOW 16
#define granted(e, grants) ((term[term_of(e)].lapsed & (grants)) == 0)
#define has_lease(e) \
  (((e) % 2 == 0 || WEAKEN == 35) && granted(e, OWNERS) || \
   term[term_of(e)].shadow != NONE && granted(e, SHADOWS) && \
     ((e) % 2 || !has_standby(term_of(e)) || granted(e, STANDBYS_GRANT) || granted(e, LEADERS_WITH_SHADOW) || WEAKEN == 32) || \
   (!has_standby(term_of(e)) || granted(e, STANDBYS_GRANT) || WEAKEN == 34) && \
     (granted(e, LEADERS_WITH_STANDBY) || WEAKEN == 33 && has_standby(term_of(e))))

/* Never two at once: when a gate starts a term, no other program can still forward in an earlier one. A gate that
   starts a term which is dead already gets no lease for it. */
#define check_programs \
  for (each : 0 .. GATES - 1) { \
    assert(each == me || gate[each].program == 0 || term_of(gate[each].program) > self.started || \
           !has_lease(gate[each].program)); \
    assert(!LEASES || gate[each].started <= self.started || !has_lease(self.program)) \
  }

/* TermFencing::lease_end_by_grantors. The leader goes on renewing for a gate that it has told of the next term, so only
   HeldGrants::review_leaders_grant ends that grant. */
#define has_revoked(h) ((h) != NONE && (has_left(host[h], self.asking) || host[h].gone && WEAKEN != 38))
#define is_own_standby (has_standby(self.asking) && term[(self.asking < SLOTS -> self.asking + 1 : 0)].gate_id == me)
#define awaits_leaders (!is_failover && WEAKEN != 37)
#define wait_out_lease \
  if \
  :: LEASES && asked.gate_id != me && old_gate.gone -> old_gate.program = (WEAKEN == 39 -> old_gate.program : 0) \
  :: LEASES && asked.gate_id != me && !old_gate.gone && (!has_left(old_gate, self.asking) || old_gate.program != 0) -> \
       asked.lapsed = asked.lapsed | \
         (has_revoked(asked.owner) && !has_promoted_shadow_left && !(is_failover && WEAKEN == 31) -> OWNERS : 0) | \
         (is_shadow_barred && !is_failover -> STANDBYS_GRANT : (has_revoked(asked.shadow) -> SHADOWS : 0)) | \
         (is_own_standby && WEAKEN != 36 -> STANDBYS_GRANT : 0) | \
         (awaits_leaders && !is_own_standby -> LEADERS_WITH_STANDBY : 0) | \
         (awaits_leaders && !(is_own_standby && WEAKEN == 42) -> LEADERS_WITH_SHADOW : 0) \
  :: else \
  fi

/* Outbound::let_out, and promise 2: the peers never hear an owner after one that replaced it. They may hear the
   present owner's frames late through its old gate, if those are of the history that it continues. */
#define let_out(e) \
  d_step { \
    self.running != 0 && epoch[e].batches != 0 && !epoch[e].expired; \
    for (each : 0 .. HOSTS - 1) { assert(each == host_at(e) || heard_from[each] < (e)) }; \
    back = heard; \
    do \
    :: epoch_of(back) > (e) && epoch[epoch_of(back)].base != 0 -> back = epoch[epoch_of(back)].base \
    :: else -> break \
    od; \
    assert((e) >= epoch_of(heard) || (epoch_of(back) == (e) && back >= position(e, epoch[e].batches))); \
    heard_from[host_at(e)] = higher(heard_from[host_at(e)], e); \
    heard = higher(heard, position(e, epoch[e].batches)); \
    self.mark = higher(self.mark, position(e, epoch[e].batches)) \
  }

active [GATES] proctype gates() provided (!gate[_pid - 1].gone) {
  byte me = _pid - 1;
  do
  :: begin_fencing(1) :: begin_fencing(2) :: begin_fencing(3) :: begin_fencing(4) :: begin_fencing(5) :: begin_fencing(6)

  :: ask(old_gate, self.asking) :: ask_host(asked.owner, self.asking) :: ask_host(asked.shadow, self.asking)
  :: d_step {
       asked.is_standby && !parents_gate.gone && !has_left(parents_gate, parent);
       leave(parents_gate, parent, self.next);
       fence(parents_gate, parent)
     }
  :: ask_host((asked.is_standby -> asked.owner : NONE), parent) :: ask_host((asked.is_standby -> asked.shadow : NONE), parent)
  :: crash(old_gate) :: crash_host(asked.owner) :: crash_host(asked.shadow)

  /* TermFencing::settle. Rule 2: a term is dead when its gate has left it... */
  :: d_step {
       self.asking != 0 && has_left(old_gate, self.asking) && (!is_failover || agrees(old_gate));
       if
       :: old_gate.started >= self.asking ->
            self.found = higher(self.found, old_gate.mark);
            self.awaited = self.awaited | (WEAKEN == 12 -> 0 : old_gate.owed)
       :: else
       fi;
       self.noted = self.noted || old_gate.noted;
       /* Its LeaveAck says for how long it forwards on, if it has left for a term of its own. */
       if
       :: term_of(old_gate.program) == self.asking && asked.gate_id != me && WEAKEN != 40 && WEAKEN != 41 -> old_gate.program = 0
       :: else
       fi;
       ask_next
     }
  /* ...or all its hosts have. Rule 6: a standby takes only their consent. */
  :: d_step {
       self.asking != 0 &&
         (is_failover -> agrees(host[asked.owner]) && (asked.shadow == NONE || agrees(host[asked.shadow])) ||
                           has_promoted_shadow_left && agrees(host[asked.shadow])
                       : old_gate.gone || has_promoted_shadow_left || is_shadow_barred ||
                           (is_out(asked.owner) && (WEAKEN == 2 || is_out(asked.shadow))));
       wait_out_lease;
       take_evidence(asked.owner);
       if
       :: is_shadow_unused && term_of(epoch_of(host[asked.shadow].wrote)) == self.asking
       :: else -> take_evidence(asked.shadow)
       fi;
       if
       :: is_mark_lost ->
            self.found = higher(self.found, position(2 * self.next, 0));
            self.awaited = self.awaited | unexpired;
            is_change_lost = CONFIG
       :: else
       fi;
       ask_next
     }
  /* TermFencing::is_vetoed. Rule 6: a standby term that its parent's gate and one host have vetoed never starts. */
  :: d_step {
       asked.is_standby && (WEAKEN == 7 || has_vetoed(parents_gate, parent)) &&
         (WEAKEN == 6 || has_vetoed(host[asked.shadow], parent) ||
          has_vetoed(host[asked.owner], parent) && (!epoch[2 * parent + 1].served || WEAKEN == 16));
       ask_next
     }

  /* TermFencing::settle. Rule 3: a term whose gate and owner begin a handover has outlived the later ones, which are
     dead by now. So they wrote nothing, and no mark was lost with them. The code learns of this from the LeaveAck. */
#define is_serving(g, t) \
  (g.running != 0 && term_of(g.running) == (t) && (host[host_at(g.running)].running == g.running || WEAKEN == 29))
  :: d_step {
       self.asking != 0 && self.found == position(2 * self.next, 0) &&
         (is_serving(old_gate, self.asking) || asked.is_standby && is_serving(parents_gate, parent));
       for (each : 2 * self.asking + 2 .. 2 * self.next - 1) { assert(epoch[each].batches == 0) };
       self.found = 0
     }

  /* GateFsm::try_to_start. Rule 4: only the host that wrote the mark may go on before the old frames have expired. */
  :: d_step {
       self.next != 0 && self.asking == 0 && !has_left(self, self.next) && self.next > self.started;
       first = 0;
       if
       :: WEAKEN == 10 && self.next > 1 && term[self.next].owner == term[self.next - 1].owner -> first = 2 * self.next
       :: is_written(self.found) && host_at(epoch_of(self.found)) == term[self.next].owner -> first = 2 * self.next
       :: is_written(self.found) && host_at(epoch_of(self.found)) == term[self.next].shadow -> first = 2 * self.next + 1
       :: else
       fi;
       if
       :: (suits(host_at(higher(first, 2 * self.next))) || WEAKEN == 20) &&
            (first % 2 == 0 || may_use_shadow(self.next) || WEAKEN == 22) ->
            self.owed = self.owed | self.awaited;
            if
            :: first == 0 -> expire(self.owed); self.owed = 0; first = 2 * self.next
            :: else
            fi;
            self.mark = higher(self.mark, self.found);
            self.started = self.next;
            leave_below(self, self.next);
            serve(first);
            check_programs;
            forget_fencing
       :: else
       fi
     }
  :: d_step { self.owed != 0; expire(self.owed); self.owed = 0 }

  /* GateFsm::assign and GateFsm::release. The leader says that a later term has started. */
  :: d_step {
       self.running != 0 && term_of(self.running) < seen_started;
       leave_below(self, seen_started);
       self.running = 0;
       self.program = 0
     }

  /* GateFsm::on_leave_ack. A standby that has taken over owes only what the old gate did, once that has left. */
#define replaced gate[term[self.started - 1].gate_id]
  :: d_step {
       self.owed != 0 && self.running != 0 && term[self.started].is_standby && replaced.started >= self.started - 1 &&
         (has_left(replaced, self.started - 1) || WEAKEN == 17);
       self.owed = replaced.owed
     }

  /* ActiveTerm::try_to_promote: rule 1. */
  :: d_step {
       (self.owed == 0 || WEAKEN == 11) && self.running != 0 && self.running % 2 == 0 && host_at(self.running + 1) != NONE &&
         (suits(host_at(self.running + 1)) || WEAKEN == 19) && (may_use_shadow(term_of(self.running)) || WEAKEN == 21);
       serve(self.running + 1)
     }

  /* Pledges::poll: rule 8. A gate asks for the term that it runs, or that it is about to start under the shadow. */
  :: pledge(term_of(self.running))
  :: pledge((self.asking == 0 && is_written(self.found) && host_at(epoch_of(self.found)) == term[self.next].shadow -> self.next : 0))
  :: d_step { self.running != 0 && (self.running % 2 == 0 || WEAKEN == 25); term[term_of(self.running)].pledged = false }
  :: d_step { self.next != 0 && self.asking == 0 && term[self.next].pledged; term[self.next].pledged = false }

#if CONFIG
  /* GateFsm::on_serve_ack: rule 7. */
  :: d_step { self.running != 0 && host[host_at(self.running)].has_config; self.noted = true; epoch[self.running].noted = true }

  /* A data packet leaves, and tells the gate nothing. No later owner may forward by the older config. A gate that has
     been replaced is left to rule 4. */
  :: d_step {
       self.running != 0 && epoch[self.running].batches != 0 && !epoch[self.running].expired;
       assert(epoch[self.running].acts || changed_at == 0 || changed_at > self.running || is_change_lost);
       changed_at = (changed_at == 0 && epoch[self.running].acts -> self.running : changed_at)
     }
#endif

  :: let_out(self.running)
#if WEAKEN == 1
  :: let_out(self.running & ~1)
#endif
  od
}

/* ---- Hosts */

#define write epoch[host[me].running].batches++; host[me].wrote = position(host[me].running, epoch[host[me].running].batches)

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

/* Replica::apply_config: rule 7. */
#define may_act (host[me].has_config && (epoch[host[me].running].noted || WEAKEN == 18))
#define act host[me].has_acted = true; epoch[host[me].running].acts = true

#define may_serve(n) \
  ((n) < EPOCHS && epoch[(n) % EPOCHS].served && host_at((n) % EPOCHS) == me && (n) > host[me].latest && \
   !has_left(host[me], term_of(n))) -> e = n

active [HOSTS] proctype hosts() provided (!host[_pid - 1 - GATES].gone) {
  byte me = _pid - 1 - GATES, e, copy;
  do
  :: d_step { host[me].running != 0 && writes < WRITES; writes++; write }
#if CONFIG
  :: host[me].has_config = true
  :: d_step { host[me].running != 0 && may_act; act }
#endif

  /* HostFsm::on_serve, and Replica::take_over */
  :: atomic {
       if
       :: may_serve(2) :: may_serve(3) :: may_serve(4) :: may_serve(5) :: may_serve(6) :: may_serve(7)
       :: may_serve(8) :: may_serve(9) :: may_serve(10) :: may_serve(11) :: may_serve(12) :: may_serve(13)
       fi;
       if
       :: host[me].wrote != 0 && host[me].wrote >= epoch[e].mark -> /* it goes on from what it wrote itself */
            copy = host[me].wrote;
            check_resume();
            epoch[e].base = copy
       :: else ->
            do /* it has a copy from some earlier position and resumes, or else it restarts */
            :: copy + 1 < position(e, 0) -> copy++
            :: is_written(copy) && copy % 4 <= epoch[epoch_of(copy)].batches && (WEAKEN == 5 || copy >= epoch[e].mark) ->
                 check_resume();
                 epoch[e].base = copy;
                 break
            :: copy + 1 == position(e, 0) -> break
            od
       fi;
       leave_below(host[me], term_of(e));
       host[me].running = e;
       host[me].latest = e;
       if :: may_act -> act :: else fi;
       write;
       e = 0; copy = 0; walk = 0
     }
  od
}
