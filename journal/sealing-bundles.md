# Sealing bundles

Topic: security. Bundles get a GMAC tag under a key for each pair of processes, and are not encrypted.

**Problem.** The gate believed the sender and epoch in a bundle's header, and any node believed a "gone", which
counts as proof in the ownership rules. One forged datagram could put frames on any circuit or promote a shadow.
The cure has to fit a host that does 2 Mpps of IMIX on one core: 750 MB/s in and as much out, with 500 ns a packet.

## Which tag

`mac_experiment`, median of 5, CPU time for one bundle in ns. A Xeon with AVX-512 and VPCLMULQDQ, busy with other
work; the bundle is in cache. The last column is arithmetic: 1.5 GB/s in bundles of 8,900 bytes.

| | 41 B | 1,400 B | 8,900 B | of a core |
| --- | --- | --- | --- | --- |
| **ipsec-mb AES-GCM, all as associated data** | 33 | 54 | 321 | 5% |
| ipsec-mb's GMAC calls | 51 | 89 | 353 | 6% |
| the same, held to its AVX2 code | 53 | 163 | 1,010 | 17% |
| ipsec-mb AES-GCM, encrypting | 50 | 151 | 734 | 12% |
| Nettle UMAC-96 | 58 | 372 | 1,189 | 20% |
| libgcrypt GMAC | 143 | 332 | 1,225 | 21% |
| OpenSSL 3.0 GMAC | 366 | 563 | 1,246 | 21% |
| OpenSSL Poly1305, without making its one-time key | 308 | 345 | 1,499 | 25% |
| libsodium Poly1305, likewise | 103 | 477 | 4,561 | 77% |
| libsodium HMAC-SHA-256 | 1,729 | 10,193 | 54,702 | 920% |

The guess was that OpenSSL would do, and save a dependency. It takes four times as long on a full bundle and ten
times on a small one, and under light load most bundles are small. ipsec-mb exists only for x86-64, so `Gmac` falls
back on OpenSSL; the tags are the same. On a processor without AVX-512 most of the gain on full bundles is lost.

Encrypting would cost 7 points more. The same packets cross the same network in plain VXLAN, so it would hide nothing.

`security_bench` has the whole path, one seal and one open with look-ups and the replay window: 93 ns for a heartbeat,
154 ns at 1,400 bytes and 633 ns at 8,900. That is 26 ns a packet in full bundles. The header grew by 24 bytes.

In a running site the cost did not stand out from the noise of a busy machine. `perch-lab run`, with and without
`--insecure` in turn, 400,000 IMIX packets a second through one host for 6 s, CPU seconds:

| | hosts | I/O node |
| --- | --- | --- |
| secure | 2.1, 2.3, 2.5 | 2.4, 2.7, 2.6 |
| insecure | 2.1, 2.4, 1.8 | 2.5, 2.5, 2.5 |

A fourth pair failed both ways, as the lab could not offer the load. The largest host took 5 to 8 MB more when secure.
The highest rate that a host can carry was not compared.

## Which keys

These were argued, not built.

| | why not |
| --- | --- |
| one key for the site | any host could speak for a gate |
| pair keys from the leader | a restarted node could not say "gone" while there is no leader, and failover must not need one |
| keys exported from a TLS stream | a stream and a handshake for each pair of processes, and states for when it breaks |
| a predistributed polynomial (Blom) | no exchange at all, but our own cryptography |

Chosen: Diffie-Hellman between the keys in the two certificates, which travel in the first datagrams. It costs 0.5 ms
once for each pair of nodes, and at most 500 are checked a second. The first bundle to a stranger is dropped, which the
signals already bear. The same P-256 key signs in TLS; a second key in the certificate would be tidier.

Keys are bound to the pair of incarnations, so a restart needs no memory. Four traps were found by thinking it through,
and `tests/node/seals_test.cc` has the last three:

- A restarted process tells anyone who asks for its predecessor that this one is gone. That used to be sent in the dead
  process's name. Its key would have been the dead one's, with nonces used before. It is now sent in the successor's
  name, and only for a question whose own seal is good.
- Links are forgotten after 10 s, and a replay window would have gone with them. Windows are kept apart from links.
- A host could speak as a process that the gate had not yet heard of, then call it gone, and that would have stuck.
  A link is now wiped when the leader names another address for it.
- A quarantined customer's process shares its host's address and key. A question diverted from one port to the other
  would have got a true seal on a false "gone", so the answer names its port.

The simulator runs the real seals with a toy key exchange, and gives a node a new key at every second restart.
Seeds 1 to 10,000 passed when they were first turned on.
