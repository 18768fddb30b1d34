# Revoking a certificate

Topic: security. Certificates are revoked by a signed list in a file, which also ends the connections that are already open.

**Problem.** A stolen node key was good for five years. The only cure was a new authority, and a restart of the whole
site.

The options were argued; only the last was built.

| option | why not |
| --- | --- |
| Certificates that last hours | The authority's key must then be online, and a site that cannot reach it stops. |
| The leader hands out the list | No copying by hand. But the thief may hold a controller's key, a restarted node must know before it trusts a leader, and etcd needs a file anyway. |
| OpenSSL's own check of a list | It refuses everybody once the list is out of date, and looks only at handshakes. |
| **A standard list in a file, checked by us** | The operator must copy it, as with the keys. A metric shows who has it. |

TLS connections, and the keys that [seal bundles](sealing-bundles.md), live for months, so refusing new handshakes would
revoke nothing. Each accepted certificate therefore has one shared flag, "revoked", which everything that rests on that
certificate reads before each use. No code has to walk the connections, and the packet path gains one load for each
datagram, which was not measured.

etcd is told of a list only if there is one, so a site that has revoked nothing runs as before. It gets a checked copy,
so that a half-copied file cannot shut the members out.

**A wrong guess.** The TLS context first held a plain pointer to the list, as credentials "always" outlive it. The first
unit test made a context from temporary credentials, and crashed. The context now keeps a share.
