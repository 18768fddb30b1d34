/*
 * Hosts make TCP segments against their gate's credit (node/credit.h).
 *
 * A step is one beat. Each host has SANDBOXES, any of which may have routes to send, and a slice of work makes SLICE
 * segments. Each segment costs the gate twice: on its way out, and as an ACK, which waits in another queue and is read
 * second. The gate is fast or slow, and may change at any time. Any notice may be lost, but not two in a row.
 *
 * The gate's queues must stay short, or TCP would send everything again. And once they are empty, routing must go on soon.
 *
 * -DWEAKEN=n breaks one rule, to show that the check notices:
 *   1  segments count only when they leave, so all sandboxes work at each opening
 *   2  the gate sends no notice for its ACKs' queue
 *   3  a notice shrinks the credit, but does not suspend it
 *   4  the credit does not grow again
 */

#ifndef WEAKEN
#define WEAKEN 0
#endif
#define HOSTS 2
#define SANDBOXES 8
#define SLICE 3
#define FAST 12
#define SLOW 3
#define BEHIND 6
#define SUSPENDED_FOR 2
#define MOST_CREDIT 4
#define MOST_OWED 4 /* round trips */
#define BEATS 30
#define LONGEST_QUEUE 26
#define LONGEST_IDLE 8

byte credit[HOSTS] = MOST_CREDIT, owed[HOSTS], suspended[HOSTS], idle[HOSTS];
bool has_lost[HOSTS];
byte segments, acks, beats;

#define is_open(h) (owed[h] < credit[h] && suspended[h] == 0)
#define least(a, b) ((a) < (b) -> (a) : (b))

active proctype site() {
  byte h, n, speed;
  do
  :: atomic {
       beats < BEATS;
       beats++;
       for (h : 0 .. HOSTS - 1) {
         idle[h] = (is_open(h) || segments + acks > 0 -> 0 : idle[h] + 1);
         assert(idle[h] <= LONGEST_IDLE);
         /* Replica::braked_until, Credit::spend */
         n = 0;
         do
         :: n < SANDBOXES && (is_open(h) || (WEAKEN == 1 && n > 0)) -> n++; owed[h] = owed[h] + SLICE; segments = segments + SLICE
         :: break
         od;
         /* Keepalives, ACKs and retransmissions are never held back. */
         if
         :: h == 0 && segments + acks == 0 -> owed[h] = owed[h] + SLICE; segments = segments + SLICE
         :: skip
         fi;
         owed[h] = least(owed[h], MOST_OWED * credit[h])
       }
       assert(segments + acks <= LONGEST_QUEUE);

       if
       :: speed = FAST
       :: speed = SLOW
       fi;
       n = least(segments, speed);
       segments = segments - n;
       acks = acks + n;
       acks = acks - least(acks, speed - n);

       for (h : 0 .. HOSTS - 1) {
         suspended[h] = suspended[h] - least(suspended[h], 1);
         /* Fabric::withhold_credit_if_behind, Credit::on_withheld */
         if
         :: segments + (WEAKEN == 2 -> 0 : acks) > BEHIND ->
            if
            :: !has_lost[h] -> has_lost[h] = true
            :: has_lost[h] = false;
               credit[h] = (credit[h] + 1) / 2;
               suspended[h] = (WEAKEN == 3 -> 0 : SUSPENDED_FOR)
            fi
         :: else
         fi;
         /* Credit::on_round_trip */
         if
         :: segments == 0 && suspended[h] == 0 ->
            owed[h] = owed[h] - least(owed[h], credit[h]);
            credit[h] = least(credit[h] + (WEAKEN == 4 -> 0 : 1), MOST_CREDIT)
         :: else
         fi
       }
       h = 0; n = 0; speed = 0
     }
  od
}
