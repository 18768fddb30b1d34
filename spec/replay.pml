/*
 * Rule 5 at the shadow (host/follower.h). ownership.pml lets a successor have any copy, and takes for granted that it
 * resumes TCP only from one that stands at the mark. Here a shadow acknowledges batches that it has not replayed.
 *
 * The owner writes batches, and may go on alone. The stream may break. One replay may diverge. A third host may copy
 * the shadow, and then needs the owner's journal from there. The gate promotes the shadow at any time.
 *
 * The checks: TCP resumes only from a sound state that has all that the peers have heard. It does resume, unless the
 * owner went on alone or the copy diverged. What is acknowledged and not replayed fits the host's bound. The gate is
 * never told that a shadow which could resume is behind. And the journal leads on from a copy of the shadow.
 *
 * -DWEAKEN=n breaks one rule, to show that the checks notice:
 *   1  a promoted shadow resumes before it has replayed what it has
 *   2  it does not check the digests of those batches
 *   3  a shadow drops what it has acknowledged when its stream breaks
 *   4  it acknowledges a batch that has no room in the bound
 *   5  it tells the gate only of what it has replayed
 *   6  it lets itself be copied with acknowledged batches waiting, which the owner no longer keeps
 */

#ifndef WEAKEN
#define WEAKEN 0
#endif
#define BATCHES 4
#define BOUND 2

byte written, sent, known, kept_from = 1; /* the owner's; `known` is the last acknowledgement that it has read */
bool is_alone, keeps_tail;
byte mark;                                /* the gate's */
byte received, acknowledged, replayed;    /* the shadow's */
bool is_wrong, has_diverged, is_copied;

#define stored (acknowledged > replayed -> acknowledged - replayed : 0)
#define has_reached (!has_diverged && (WEAKEN == 5 -> replayed : received) >= mark)

/* Follower::replay_one */
inline replay(checks) {
  replayed++;
  if :: is_wrong = true :: skip fi;
  has_diverged = is_wrong && checks
}

active proctype site() {
  do
  :: d_step { written < BATCHES; written++ }
  :: d_step { sent < written; sent++ }
  /* Follower::on_batch */
  :: d_step { received < sent && !has_diverged; received++ }
  :: d_step {
       acknowledged < received && !has_diverged && (!is_copied || WEAKEN == 6) && (stored < BOUND || WEAKEN == 4);
       acknowledged++;
       assert(stored <= BOUND)
     }
  :: atomic {
       replayed < received && !has_diverged;
       replay(true);
       acknowledged = (replayed > acknowledged && !has_diverged -> replayed : acknowledged)
     }
  /* Follower::on_closed, and Feed::answer */
  :: d_step { received = (WEAKEN == 3 -> replayed : received); sent = received }
  /* Feed::on_applied, and Feed::trim */
  :: d_step { known < acknowledged; known++; kept_from = (keeps_tail -> kept_from : known + 1) }
  /* Outbox::release */
  :: is_alone = true
  :: d_step { mark < (is_alone -> written : known); mark++ }
  /* The third host asks the owner first. Then Replica::on_message, and Holding::upload */
  :: keeps_tail = true
  :: d_step { keeps_tail && (stored == 0 || WEAKEN == 6); is_copied = true }
  :: d_step { is_copied && !has_diverged; assert(kept_from <= replayed + 1) }
  /* HostFsm::report_status */
  :: d_step { !is_alone && !has_diverged; assert(has_reached) }
  :: break
  od;

  /* Replica::take_over */
  do
  :: atomic { replayed < received && !has_diverged && WEAKEN != 1; replay(WEAKEN != 2) }
  :: else -> break
  od;
  if
  :: has_reached -> assert(!is_wrong && replayed >= mark)
  :: else -> assert(is_alone || is_wrong)
  fi
}
