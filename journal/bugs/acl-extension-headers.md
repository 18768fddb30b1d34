# ACL rules for IPv6's extension headers were accepted, but matched nothing

Bug F12. Fixed. Effect: routing.

**Found by** a review from outside, at d166386.

**How it showed.** `deny protocol 43` let a packet with a routing header through, and `permit protocol 51` denied IPsec AH.

**Cause.** Only the last protocol of the chain was compared.

**Fix.** A rule's `protocol` matches any header of the chain.

**Test.** `tests/forwarding/extension_header_acl_test.cc`, `DeniesARoutingHeader` and `PermitsAnAuthenticationHeader`.

**Cost.** None known.
