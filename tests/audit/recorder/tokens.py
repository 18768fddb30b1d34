"""Tokens, and whether a revoked one stays so when disks are lost."""

import hashlib
import secrets

from .chores import sleep_until, wait_for
from .schedule import LOST_WRITES_S


def new_token(**role):
    """The token, and the request that makes it."""
    token = f"perch_{secrets.token_hex(32)}"
    return token, role | {"name": f"token-{secrets.token_hex(4)}", "sha256": hashlib.sha256(token.encode()).hexdigest()}


def revoke_before_each_loss(part):
    """A token is revoked after the backup, or the copy of the survivor's disk, and tried when the site is back."""
    def is_done(*request):
        return any(part.api.ask(name, *request, patience_s=0.5)[0] == 200 for name in part.layout.controllers)

    def verdict_on(token):
        return part.api.get("site").get("config") and {
            part.api.send(name, "GET", "site", token=token)[0] for name in part.layout.controllers} & {200, 401}

    for span in part.schedule.writes_may_be_lost():
        token, body = new_token(role="admin")
        sleep_until(part.start + span.first)
        was_made = is_done("POST", "tokens", body)
        sleep_until(part.start + span.last - LOST_WRITES_S)
        if was_made and is_done("DELETE", f"tokens/{body['name']}"):
            part.wait_until_writes_are_safe()
            for status in wait_for(lambda: verdict_on(token), 60) or []:
                part.diary.write("revived", how="the loss of disks", status=status)
