/*
 * One grant of a lease, with its clock and its datagrams (rules 10 to 12 of docs/ownership.md). ownership.pml decides
 * whose grants a gate needs, and takes from here that a grant which was revoked and waited out lets no packet leave.
 *
 * The gate's process may take no step for any time, or end. Its kernel program goes on, and a packet leaves a step after
 * the program has looked at the lease. A datagram may arrive late, twice or never, so each stays readable once it has
 * been sent. The grantor has other customers at this gate, so it never stops renewing.
 *
 * With -DLEADER=1 the grantor is the leader. Its lease is longer, it revokes by committing the next term, its messages
 * come in order, and another leader may take its place without its knowledge.
 *
 * Left out: the drift of clocks, for which every wait is a tenth longer.
 *
 * -DWEAKEN=n breaks one rule, to show that the check notices:
 *   1  a lease runs from when its renewal arrives, and not from the gate's stamp
 *   2  a gate renews its own lease
 *   3  a renewal of any generation counts
 *   4  the next gate does not wait for a grant that has been revoked
 *   5  nor for a gate that is gone
 *   6  a fence is acknowledged while a program may still be running
 *   7  a gate gives its program the whole of the leader's lease (needs LEADER)
 *   8  the leader renews for a gate that it has not sent the next term (needs LEADER)
 *   9  a leader renews although another may have taken the lead (needs LEADER)
 *  10  a new leader does not allow for its predecessor's renewals (needs LEADER)
 */

#ifndef LEADER
#define LEADER 0
#endif
#ifndef TICKS
#define TICKS 6
#endif
#ifndef WEAKEN
#define WEAKEN 0
#endif

#define LONGEST 2                 /* kLongestLease */
#define LENGTH (LONGEST + LEADER) /* kLease, or kLeadersLease */
#define TAKEOVER 2                /* Election::kTakeover */
#define NEVER 255
#define higher(a, b) ((a) > (b) -> (a) : (b))
#define lower(a, b) ((a) < (b) -> (a) : (b))

byte now = 1;

/* The gate. */
bool gone, fenced, has_acknowledged;
byte stamp;      /* the latest that it has sent */
byte renewed;    /* until then, as far as its process knows */
byte slot;       /* the same, as its program sees it */
bool is_running; /* the program has decided to forward a packet */

/* The grantor. */
bool revoked;
byte sent[2];     /* the latest renewal before the revocation was told, and after */
bool has_told;    /* by a new generation, or by the next term's Assign */
byte ends_at;     /* of all that it has sent */
byte confirmed_at = 1; /* Ledger::confirmed_at */
bool is_deposed;

/* The next gate. */
byte may_start_at = NEVER;
bool has_started;

/* A program takes microseconds, so no time passes while one runs. */
active proctype clock() {
  do
  :: d_step { now < TICKS && !is_running; now++ }
  od
}

active proctype program() {
  do
  :: d_step { !is_running && !fenced && now < slot; is_running = true }
  :: d_step { is_running; assert(!has_started); is_running = false }
  od
}

/* Grantors::on_heard and Grantors::on_lead. */
#define take(until) renewed = higher(renewed, (WEAKEN == 1 -> now + LENGTH : until))

active proctype gate() provided (!gone) {
  do
  :: stamp = now
  :: d_step { sent[0] != 0; take(sent[0]) }
  :: d_step { sent[1] != 0 && WEAKEN == 3; take(sent[1]) }
  :: d_step { renewed != 0 && WEAKEN == 2; renewed = now + LENGTH }
  /* Grantors::leaders_renewal. A member's lease is never that long. */
  :: slot = (WEAKEN == 7 -> renewed : lower(renewed, now + LONGEST))
  /* TableLease::set_lease, and then the LeaveAck. */
  :: fenced = true
  :: d_step { fenced && (!is_running || WEAKEN == 6); has_acknowledged = true }
  :: gone = true
  od
}

/* controller::renew_lease */
#define may_renew \
  (!LEADER || (!revoked || has_told || WEAKEN == 8) && (now < confirmed_at + TAKEOVER || WEAKEN == 9))

active proctype grantor() {
  byte heard;
  do
  /* LinkLease::extend, for any stamp that the gate has sent. */
  :: atomic {
       stamp != 0 && may_renew;
       heard = stamp;
       do
       :: heard > 1 -> heard--
       :: break
       od;
       sent[has_told] = higher(sent[has_told], heard + LENGTH);
       ends_at = now + LENGTH;
       heard = 0
     }
  /* GivenGrants::revoke, or a commit and controller::add_earlier_leases. */
  :: d_step {
       !revoked && !is_deposed;
       revoked = true;
       has_told = !LEADER;
       may_start_at = lower(may_start_at, (WEAKEN == 4 -> now : ends_at))
     }
  :: d_step { revoked; has_told = true }
  :: d_step { LEADER && !is_deposed; confirmed_at = now }
  od
}

active proctype next_leader() {
  d_step {
    LEADER && now >= confirmed_at + TAKEOVER;
    is_deposed = true;
    may_start_at = lower(may_start_at, (WEAKEN == 10 -> now : now + LENGTH))
  }
}

/* TermFencing::settle */
active proctype next_gate() {
  do
  :: d_step { gone; may_start_at = lower(may_start_at, (WEAKEN == 5 -> now : now + LONGEST)) }
  :: d_step { has_acknowledged || now >= may_start_at; has_started = true }
  od
}
