/*
 * What a gate forwards by (rules 9 and 12 of docs/ownership.md). It takes from ownership.pml that one gate forwards at a
 * time, that it lets one owner out, and that it inherits the high-water mark and the noted revision.
 *
 * Each batch of the journal changes a route. The owner publishes the change to both gates, and sends a segment that
 * tells the peers of it. Each may arrive late, twice, never and in any order, so each stays readable. The next owner
 * goes on from any position of the last one's history, or from nothing. It keeps the sessions if it has reached the mark.
 *
 * The kernel program forwards between any two steps. Its table must be one that a sandbox has had, and no older than
 * what the peers have heard. It must have the config that the owner acts on, and no route past its deadline.
 *
 * -DWEAKEN=n breaks one rule, to show that the checks notice:
 *   1  a segment leaves before the table has its position
 *   2  a new gate uses a table that has not reached the mark
 *   3  a change is applied after a gap in the stream
 *   4  a gate takes a table from an owner that it no longer lets out
 *   5  a gate notes a revision that it lacks, and goes on forwarding
 *   6  a new gate forwards although it lacks the noted revision
 *   7  a table outlives its hosts for ever
 *   8  a replacement lifts the deadline although the old routes have not been swept
 */

#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef BATCHES
#define BATCHES 1 /* in each epoch */
#endif
#ifndef WEAKEN
#define WEAKEN 0
#endif

#define position(e, batches) ((e) * 4 + (batches))
#define epoch_of(p) ((p) / 4)
#define before(p) ((p) % 4 == 1 -> base[epoch_of(p)] : (p) - 1)
#define is_written(p) ((p) % 4 != 0 && (p) % 4 <= batches[epoch_of(p)])

typedef Gate {
  byte table;      /* the position that it has */
  int changes;     /* that its routes show */
  bool is_usable;
  bool has_config;
  bool has_stale   /* routes of hosts that are lost, under a replacement's */
};

Gate gate[2];
byte active_gate, owner = 1; /* the epoch that is let out */
byte batches[EPOCHS + 1], base[EPOCHS + 1];
int inherited[EPOCHS + 1];
byte mark;                   /* which is also the last that the peers have heard */
bool noted, has_hosts = true, is_recovering, is_past_deadline;

#define self gate[active_gate]

/* The changes that make up the sandbox's table at `p`: those of its own epoch, and of the history that it went on from. */
#define change(p) (1 << ((p) - 4))
#define changes_at(p) ((p) == 0 -> 0 : inherited[epoch_of(p)] | (2 * change(p) - change(position(epoch_of(p), 1))))

/* GateFsm::update_lease */
#define has_lease \
  ((self.has_config || !noted || WEAKEN == 5 && active_gate == 0 || WEAKEN == 6 && active_gate == 1) && \
   (!is_past_deadline || has_hosts && !is_recovering || WEAKEN == 7))

active proctype program() {
  do
  :: d_step {
       self.is_usable && has_lease;
       assert(self.table >= mark && self.changes == changes_at(self.table));
       assert(self.has_config || !noted);
       assert(!is_past_deadline || has_hosts && !self.has_stale)
     }
  od
}

inline choose(p) {
  p = position(owner, BATCHES);
  do
  :: p > 0 -> p--
  :: p == 0 || is_written(p) -> break
  od
}

#define go_on_from(p) base[owner + 1] = p; inherited[owner + 1] = changes_at(p); owner++

active proctype hosts() {
  byte p;
  do
  :: d_step { has_hosts && batches[owner] < BATCHES; batches[owner]++ }
  /* A handover or a promotion. */
  :: atomic { has_hosts && owner < EPOCHS; choose(p); go_on_from(p); p = 0 }
  :: d_step { has_hosts; has_hosts = false; gate[0].has_stale = true; gate[1].has_stale = true }
  /* A replacement starts from config. */
  :: d_step { !has_hosts && owner < EPOCHS; owner++; has_hosts = true; is_recovering = true }
  :: d_step { !has_hosts || is_recovering; is_past_deadline = true }
  /* At End-of-RIB or the deadline, a gate sweeps the table or, if it cannot, gives it up. */
  :: d_step {
       has_hosts && is_recovering && (!gate[0].has_stale && !gate[1].has_stale || WEAKEN == 8);
       is_recovering = false
     }
  od
}

/* GateFsm::accepts_table_from */
#define accepts(g, p) ((g) != active_gate || epoch_of(p) == owner)

active [2] proctype gates() {
  byte me = _pid - 2, p;
  do
  :: atomic {
       choose(p);
       if
       /* A change, or a whole table. */
       :: p > gate[me].table && accepts(me, p) && (gate[me].table == before(p) || WEAKEN == 3) ->
            gate[me].table = p;
            gate[me].changes = gate[me].changes | change(p)
       :: p > gate[me].table && accepts(me, p) || p != 0 && epoch_of(p) < epoch_of(gate[me].table) && WEAKEN == 4 ->
            gate[me].table = p;
            gate[me].changes = changes_at(p)
       /* GateFsm::lets_segment_out. The owner waits for the gate's word on its table: Outbox::set_gates_table. */
       :: me == active_gate && epoch_of(p) == owner && p > mark && (!self.is_usable || self.table >= p || WEAKEN == 1) -> mark = p
       :: skip
       fi;
       p = 0
     }
  /* It has held a segment for too long, and steers all packets to the owner. */
  :: gate[me].is_usable = false
  :: d_step {
       me == active_gate && self.table != 0 && (self.table >= mark || WEAKEN == 2 && me == 1);
       self.is_usable = true
     }
  :: d_step { has_hosts && epoch_of(gate[me].table) == owner; gate[me].has_stale = false }
  :: d_step { gate[me].table = 0; gate[me].changes = 0; gate[me].is_usable = false; gate[me].has_stale = false }
  :: gate[me].has_config = true
  /* GateFsm::on_serve_ack */
  :: d_step { me == active_gate; noted = true }
  /* A failover or a move. The owner goes on from its own last position. */
  :: d_step {
       me == 1 && active_gate == 0 && has_hosts && owner < EPOCHS && batches[owner] != 0;
       active_gate = 1;
       go_on_from(position(owner, batches[owner]))
     }
  od
}
