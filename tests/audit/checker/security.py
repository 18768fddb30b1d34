"""What docs/security.md lets each attempt of recorder/intruder.py achieve."""

from .record import Violation

NO_VERDICT = {0, None, 503, 504}  # not sent, not answered, or no leader
UNKNOWN, FORBIDDEN, HIDDEN = {401}, {403}, {403, 404}

# Those with 200 show that the others fail for the right reason.
ANSWERS = {
    "no token": UNKNOWN, "a made-up token": UNKNOWN, "a write with no token": UNKNOWN,
    "a new token": {200}, "a revoked token": UNKNOWN,
    "a customer reads its own": {200}, "a customer reads another": HIDDEN, "a customer reads one that is not there": HIDDEN,
    "a customer looks into another": HIDDEN, "a customer lists all": FORBIDDEN, "a customer reads the events": FORBIDDEN,
    "a customer writes": FORBIDDEN, "a customer captures": FORBIDDEN,
    "an operator reads a customer": {200}, "an operator writes": FORBIDDEN, "an operator takes a backup": FORBIDDEN,
    "an operator reads the tokens": FORBIDDEN,
    "an admin reads the config": {200}, "an admin takes a backup": {200}, "an admin poses as a controller": UNKNOWN | HIDDEN,
    "half of a document is wrong": {400}, "a write is based on an old revision": {409}, "a second patch": {409},
    "a policy has an empty condition": {400}, "an heir has a deleted customer's address": {400, 409},
    "a stale file has a deleted customer": {409},
    "a document is right": {200}, "a key is unknown": {400}, "a hold time is too short": {400},
    "a VNI is another customer's": {400}, "a route target is another customer's": {400},
    "no TLS": set(), "TLS 1.2": set(), "etcd with no certificate": set(), "etcd with a host's certificate": set(),
    "etcd with a controller's certificate": {200}, "metrics": {200}}
MAY_NAME_CUSTOMERS = {"an admin reads the config", "an admin takes a backup", "half of a document is wrong",
                      "a write is based on an old revision", "a VNI is another customer's", "a route target is another customer's"}


def check_attempts(record):
    for attempt in record.diary["attempt"]:
        what = attempt["what"]
        if attempt["status"] not in NO_VERDICT | ANSWERS[what]:
            yield Violation("security", "access", attempt["at"], f"{what}: {attempt['via']} answered {attempt['status']}")
        if attempt["password"] and what != "an admin takes a backup" or attempt["named"] and what not in MAY_NAME_CUSTOMERS:
            yield Violation("security", "secret", attempt["at"], str(attempt))


def check_revivals(record):
    for look in record.diary["revived"]:
        if look["status"] not in NO_VERDICT | UNKNOWN:
            yield Violation("security", "revived_token", look["at"], f"a revoked token got {look['status']} after {look['how']}")


def check_discretion(record):
    """A customer's token must not learn whether another customer exists."""
    answers = {attempt["status"] for attempt in record.diary["attempt"]
               if attempt["what"] in ("a customer reads another", "a customer reads one that is not there")}
    if len(answers - NO_VERDICT) > 1:
        yield Violation("security", "secret", record.end, f"a customer can tell another from none: {answers}")


def never_judged(record):
    judged = {attempt["what"] for attempt in record.diary["attempt"]
              if attempt["status"] not in NO_VERDICT or not ANSWERS[attempt["what"]]}
    return sorted(ANSWERS.keys() - judged)
