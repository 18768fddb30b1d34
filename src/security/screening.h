#pragma once

// OpenSSL decodes a peer's certificate before it checks who signed it, and a key that spells out its own
// curve can make that take 200 ms. So what a peer shows is screened first, without any arithmetic.

#include <openssl/ssl.h>

#include "base/bytes.h"

namespace perch::security {

// Whether the certificate is small, and its key is an uncompressed point on the named curve P-256, as in all
// that Authority issues.
bool is_cheap_to_decode(Bytes certificate);

// Makes a TLS handshake fail, before OpenSSL decodes it, at a message that is large, or that has any
// other certificate or more than two.
void screen_handshakes(SSL_CTX& context);

}  // namespace perch::security
