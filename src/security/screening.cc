#include "security/screening.h"

#include <algorithm>
#include <array>

#include "base/reader.h"

namespace perch::security {
namespace {

constexpr size_t kMaxCertificateBytes = 1024;
constexpr size_t kMaxMessageBytes = 8 << 10;  // a browser's ClientHello has 2 kB
constexpr int kMaxChain = 2;                  // most clients send the authority's certificate along

constexpr uint8_t kInteger = 0x02;
constexpr uint8_t kSequence = 0x30;
constexpr uint8_t kVersion = 0xa0;

// RFC 5480, section 2: id-ecPublicKey, secp256r1, and the start of a bit string with an uncompressed point.
constexpr std::array<uint8_t, 25> kP256Key{0x30, 0x13, 0x06, 0x07, 0x2a, 0x86, 0x48, 0xce, 0x3d,
                                           0x02, 0x01, 0x06, 0x08, 0x2a, 0x86, 0x48, 0xce, 0x3d,
                                           0x03, 0x01, 0x07, 0x03, 0x42, 0x00, 0x04};

// The contents of the next DER element. Any other tag, and an indefinite length, fail the reader: OpenSSL
// might find another key there than we do.
Bytes take_element(Reader& in, uint8_t tag) {
  if (in.u8() != tag) in.fail();
  const uint8_t length = in.u8();
  if (length == 0x80 || length > 0x82) in.fail();
  return in.take(length < 0x80 ? length : length == 0x81 ? in.u8() : in.u16());
}

Bytes take_with_24_bit_length(Reader& in) {
  const size_t high = in.u8();
  return in.take(high << 16 | in.u16());
}

// RFC 8446, section 4.4.2. TLS 1.2 has neither the context nor the extensions.
bool has_cheap_chain(Bytes body, bool is_tls_1_3) {
  Reader message(body);
  if (is_tls_1_3) message.skip(message.u8());
  Reader chain(take_with_24_bit_length(message));
  for (int count = 1; !chain.empty(); ++count) {
    if (count > kMaxChain || !is_cheap_to_decode(take_with_24_bit_length(chain))) return false;
    if (is_tls_1_3) chain.skip(chain.u16());
  }
  return message.ok() && chain.ok();
}

// OpenSSL has no hook that can refuse a message before it is decoded. This one is shown the buffer that will
// be, so it overwrites the message with lengths that cannot be right.
void screen(int is_sent, int /*version*/, int content_type, const void* data, size_t size, SSL* connection,
            void* /*argument*/) {
  if (is_sent != 0 || content_type != SSL3_RT_HANDSHAKE || size < SSL3_HM_HEADER_LENGTH) return;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  const MutableBytes message(static_cast<uint8_t*>(const_cast<void*>(data)), size);
  const MutableBytes body = message.subspan(SSL3_HM_HEADER_LENGTH);
  const bool is_tls_1_3 = SSL_version(connection) == TLS1_3_VERSION;
  if (size > kMaxMessageBytes || (message[0] == SSL3_MT_CERTIFICATE && !has_cheap_chain(body, is_tls_1_3)))
    std::ranges::fill(body, 0xff);
}

}  // namespace

// RFC 5280, section 4.1.
bool is_cheap_to_decode(Bytes certificate) {
  if (certificate.size() > kMaxCertificateBytes) return false;
  Reader whole(certificate);
  Reader parts(take_element(whole, kSequence));
  Reader fields(take_element(parts, kSequence));
  // The version, serial number, signature's algorithm, issuer, validity and subject.
  for (const uint8_t tag : {kVersion, kInteger, kSequence, kSequence, kSequence, kSequence})
    take_element(fields, tag);
  Reader key(take_element(fields, kSequence));
  return std::ranges::equal(key.take(kP256Key.size()), kP256Key);
}

void screen_handshakes(SSL_CTX& context) { SSL_CTX_set_msg_callback(&context, screen); }

}  // namespace perch::security
