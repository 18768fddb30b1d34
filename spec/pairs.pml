/*
 * A customer goes from one pair of borders to another ("Pairs" in src/border/rules.md).
 *
 * The As and the Bs do the same, so this has one of each pair: the former, and the next. They are joined, and each has a session to
 * one peer outside, which the next has yet to open. The customer has a route, which may get worse once, and imports one of that
 * peer's. Another client of the former imports the customer's. Sessions keep their order, and nothing else does.
 *
 * Both routes live throughout, so the peer and the former must always have the one, and the customer the other. The move must end.
 *
 * -DWEAKEN=n breaks one rule, to show that the check notices:
 *   1  the customer leaves without the answer
 *   2  the next answers before its peers have read the customer's table
 *   3  the customer leaves with a route that only the former has sent it
 *   4  the better path wins at a border, though the other is the client's own
 *   5  the leader orders the move though the next lacks a session that the former has
 */

#ifndef WEAKEN
#define WEAKEN 0
#endif
#define FORMER 0
#define NEXT 1

mtype = {none, good, worse, gone, wish, far_route, question, answer};

chan from_customer[2] = [5] of {mtype};
chan to_customer = [2] of {mtype}; /* from the next */
chan to_peer[2] = [6] of {mtype};
chan from_peer = [2] of {mtype}; /* to the next */
chan across[2] = [6] of {mtype}; /* by the border that sends */

mtype route = good;
mtype own[2], copy[2], sent[2], at_peer[2];
bool is_up, is_moving, has_left, is_answered, has_far_route;
byte unread;

/* A border passes on only what it has first-hand. */
#define copy_wins(b) (WEAKEN == 4 && own[b] == worse && copy[b] == good)
#define exported(b) (copy_wins(b) -> none : own[b])

#define has(path) (path == good || path == worse)
#define is_whole \
  ((has(at_peer[FORMER]) || has(at_peer[NEXT])) && (has(own[FORMER]) || has(copy[FORMER])) && (!has_left || has_far_route))

inline export(b) {
  if
  :: sent[b] != exported(b) ->
    sent[b] = exported(b);
    across[b]!sent[b];
    if
    :: b == FORMER || is_up -> to_peer[b]!sent[b]
    :: else
    fi
  :: else
  fi
}

inline read(b) {
  from_customer[b]?message;
  if
  :: message == wish -> to_peer[b]!wish
  :: message == question && WEAKEN == 2 -> to_customer!answer
  :: message == question && WEAKEN != 2 ->
    across[b]!question;
    unread = 1 + is_up;
    if
    :: is_up -> to_peer[b]!question
    :: else
    fi
  :: message == gone -> own[b] = none; export(b)
  :: else -> own[b] = message; export(b)
  fi
}

inline note_reader() {
  unread--;
  if
  :: unread == 0 -> to_customer!answer
  :: else
  fi
}

active proctype site() {
  mtype message;
  atomic { own[NEXT] = none; sent[NEXT] = none; own[FORMER] = good; sent[FORMER] = good; at_peer[FORMER] = good; across[FORMER]!good }
  do
  :: atomic { !is_up && !is_moving -> is_up = true }
  :: atomic {
    !is_moving && (is_up || WEAKEN == 5) ->
    is_moving = true;
    from_customer[NEXT]!wish; from_customer[NEXT]!route; from_customer[NEXT]!question
  }
  :: atomic {
    route == good ->
    route = worse;
    if :: !has_left -> from_customer[FORMER]!route :: else fi;
    if :: is_moving -> from_customer[NEXT]!route :: else fi
  }
  :: atomic { to_customer?answer -> is_answered = true }
  :: atomic { to_customer?far_route -> has_far_route = true }
  :: atomic {
    is_moving && !has_left && (is_answered || WEAKEN == 1) && (has_far_route || WEAKEN == 3) ->
    has_left = true;
    from_customer[FORMER]!gone
  }

  :: atomic { nempty(from_customer[FORMER]) -> read(FORMER) }
  :: atomic { nempty(from_customer[NEXT]) -> read(NEXT) }
  :: atomic { across[FORMER]?copy[NEXT] -> export(NEXT) }
  :: atomic {
    across[NEXT]?message ->
    if
    :: message == question -> note_reader()
    :: else -> copy[FORMER] = message; export(FORMER)
    fi
  }
  :: atomic { from_peer?far_route -> to_customer!far_route }

  :: to_peer[FORMER]?at_peer[FORMER]
  :: atomic {
    to_peer[NEXT]?message ->
    if
    :: message == wish -> from_peer!far_route
    :: message == question -> note_reader()
    :: else -> at_peer[NEXT] = message
    fi
  }

  :: atomic { !is_whole -> assert(false) }
  :: timeout -> break
  od;
  assert(has_left)
}
