# Mutual TLS, tokens and the API's door

Topic: security. Streams use mutual TLS, a step of the handshake at a time. Clients make their own tokens.

**Problem.** Anybody who could reach a port could lead the nodes, write to etcd or apply config. TLS must not stall a
host, which has one thread, nor blur `refused`, which is proof that a process is gone.

## Handshakes

`security_bench handshake`, on a busy machine: 1.7 ms of CPU in all. Its three steps took 0.36 ms (server), 0.87 ms
(client) and 0.67 ms (server) by the clock. The guess had been 0.5 ms for the longest.

Each step is one turn in the event loop, so packets wait for one step at most, about as long as for three slices of
other work. Hosts keep their streams, so it is rare. A helper thread was not tried: a pinned host has only the one
core for it. One address may begin 100 handshakes a second.

The handshake starts with the first message, and not with the connection. A probe never sends one, so it costs what it
did before, and `refused` still comes from `connect` alone. The price is that a reset can be forged; see
[the threat model](../docs/security.md).

TLS works on memory buffers, not on the socket. That is one more copy, but a read stays one system call of bounded
size, and no bytes can wait inside OpenSSL unseen by epoll.

## etcd

etcd 3.4 admits any certificate of its authority. A second authority would keep hosts out, but doubles the files.
It can ask for a host name, so controllers' certificates carry `controller.perch`. API clients ask for the same name.

## Tokens

| option | |
| --- | --- |
| the site makes the token | an answer that is lost leaves a token that nobody has, and the request cannot be repeated |
| signed tokens | any controller could check one, but revoking still needs etcd |
| **the client makes it and stores the hash** | declarative like every other change; the secret is never in an answer |

Only the leader checks tokens, so a revocation holds at once. But a follower would then read and parse 128 MiB for a
stranger; so it first asks the leader who is calling, for any body over 4 kB.

The audit log is in etcd, in the same transaction as the change unless that is full, because a file on the leader
would be scattered over the controllers. It is bounded since every new leader reads it.

## httplib

Debian's 0.11.4 has a timeout for each read but none for a request, and no bound on the size of headers. We keep its
parser and router, and give it our own connections, with a deadline and an allowance of bytes.

## What the attacks found

- `md5_password:secret`, without the space, came back in the error as an unknown key. Such keys are now cut short.
- Denials shared one rate limit in the audit log, so one noisy customer hid an operator's. Each token now has its own.
- By reading, not by a test: the core VNI could change while a gate was cut off, and the old one then be given to a
  customer. Customers' own VNIs were already held back.
