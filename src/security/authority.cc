#include "security/authority.h"

#include <openssl/ec.h>
#include <openssl/x509v3.h>

#include "base/check.h"

namespace perch::security {
namespace {

constexpr int kAuthorityDays = 20 * 365;
constexpr int kNodeDays = 5 * 365;
constexpr int kSerialBits = 127;

// The one curve that OpenSSL, Go and browsers all take in a certificate, and that can agree on a secret too.
PrivateKey new_key() {
  PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  PERCH_CHECK(key != nullptr);
  return key;
}

Certificate draft(EVP_PKEY& key, int days, std::initializer_list<std::pair<int, std::string_view>> subject) {
  Certificate certificate(X509_new());
  X509* const it = certificate.get();
  const Owned<BIGNUM, BN_free> serial(BN_new());
  PERCH_CHECK(BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1);
  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(it));
  X509_set_version(it, X509_VERSION_3);
  X509_time_adj_ex(X509_getm_notBefore(it), -1, 0, nullptr);  // for machines whose clocks are behind
  X509_time_adj_ex(X509_getm_notAfter(it), days, 0, nullptr);
  X509_set_pubkey(it, &key);
  for (const auto& [nid, text] : subject) {
    PERCH_CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(it), nid, MBSTRING_UTF8,
                                           bytes_of(text).data(), static_cast<int>(text.size()), -1, 0) == 1);
  }
  return certificate;
}

void sign(X509& certificate, X509& issuer, EVP_PKEY& issuer_key,
          std::initializer_list<std::pair<int, std::string>> extensions) {
  X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()));
    PERCH_CHECK(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
  }
  PERCH_CHECK(X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0);
}

}  // namespace

Authority Authority::create(const std::string& site) {
  PrivateKey key = new_key();
  Certificate certificate =
      draft(*key, kAuthorityDays, {{NID_organizationName, site}, {NID_commonName, "Perch authority"}});
  sign(*certificate, *certificate, *key,
       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
        {NID_key_usage, "critical,keyCertSign,cRLSign"},
        {NID_subject_key_identifier, "hash"}});
  return {std::move(key), std::move(certificate)};
}

Result<Authority> Authority::from_pem(std::string_view key_and_certificate) {
  PrivateKey key = read_private_key(key_and_certificate);
  Certificate certificate = read_certificate(key_and_certificate);
  if (!key || !certificate || X509_check_private_key(certificate.get(), key.get()) != 1 ||
      X509_check_ca(certificate.get()) == 0) {
    return fail("is not an authority's key and certificate");
  }
  return Authority(std::move(key), std::move(certificate));
}

std::string Authority::issue(const Identity& node) const {
  const PrivateKey key = new_key();
  const Certificate certificate = draft(*key, kNodeDays,
                                        {{NID_organizationName, site()},
                                         {NID_organizationalUnitName, name_of(node.role)},
                                         {NID_commonName, node.name}});
  std::string names = "IP:" + to_string(node.address);
  if (node.role == NodeRole::controller) names += fmt::format(",DNS:{}", kControllerHostname);
  sign(*certificate, *certificate_, *key_,
       {{NID_basic_constraints, "critical,CA:FALSE"},
        {NID_key_usage, "critical,digitalSignature,keyAgreement"},
        {NID_ext_key_usage, "serverAuth,clientAuth"},
        {NID_authority_key_identifier, "keyid"},
        {NID_subject_alt_name, names}});
  return to_pem(*key) + to_pem(*certificate);
}

// It lasts as long as the authority: a list that ran out would be one more way for a site to stop.
Result<std::string> Authority::revoke(std::string_view earlier_list,
                                      std::span<const Certificate> certificates) const {
  const RevocationList list =
      earlier_list.empty() ? RevocationList(X509_CRL_new()) : read_revocation_list(earlier_list);
  if (!list ||
      (!earlier_list.empty() && X509_CRL_verify(list.get(), X509_get0_pubkey(certificate_.get())) != 1))
    return fail("is not a revocation list of this site's authority");
  const Owned<ASN1_TIME, ASN1_TIME_free> now(X509_gmtime_adj(nullptr, 0));
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(certificate_.get()));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(certificate_.get()));
  for (const Certificate& certificate : certificates) {
    ASN1_INTEGER* serial = X509_get_serialNumber(certificate.get());
    if (X509_CRL_get0_by_serial(list.get(), nullptr, serial) != 0) continue;
    X509_REVOKED* entry = X509_REVOKED_new();
    X509_REVOKED_set_serialNumber(entry, serial);
    X509_REVOKED_set_revocationDate(entry, now.get());
    X509_CRL_add0_revoked(list.get(), entry);
  }
  PERCH_CHECK(X509_CRL_sign(list.get(), key_.get(), EVP_sha256()) > 0);
  return to_pem(*list);
}

}  // namespace perch::security
