#include "security/openssl.h"

#include <algorithm>

#include <openssl/x509v3.h>

#include "base/check.h"

namespace perch::security {
namespace {

using Bio = Owned<BIO, BIO_free>;

Bio reading(std::string_view text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string written(auto write) {
  const Bio out(BIO_new(BIO_s_mem()));
  PERCH_CHECK(write(out.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(out.get(), &text);
  return {text, static_cast<size_t>(size)};
}

// OpenSSL would ask at the terminal.
int no_password(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*context*/) { return -1; }

std::optional<Ipv4Address> address_in(const X509& certificate) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const GENERAL_NAME& name = *sk_GENERAL_NAME_value(names.get(), i);
    if (name.type == GEN_IPADD && name.d.iPAddress->length == sizeof(uint32_t))
      return Ipv4Address{load_be<uint32_t>(name.d.iPAddress->data)};
  }
  return std::nullopt;
}

}  // namespace

Certificate read_certificate(std::string_view pem) {
  return Certificate(PEM_read_bio_X509(reading(pem).get(), nullptr, no_password, nullptr));
}

PrivateKey read_private_key(std::string_view pem) {
  return PrivateKey(PEM_read_bio_PrivateKey(reading(pem).get(), nullptr, no_password, nullptr));
}

RevocationList read_revocation_list(std::string_view pem) {
  return RevocationList(PEM_read_bio_X509_CRL(reading(pem).get(), nullptr, no_password, nullptr));
}

std::vector<Certificate> read_certificates(std::string_view pem) {
  const Bio in = reading(pem);
  std::vector<Certificate> all;
  while (X509* next = PEM_read_bio_X509(in.get(), nullptr, no_password, nullptr)) all.emplace_back(next);
  return all;
}

std::string to_pem(const X509_CRL& list) {
  return written([&](BIO* out) { return PEM_write_bio_X509_CRL(out, &list); });
}

std::string to_pem(const X509& certificate) {
  return written([&](BIO* out) { return PEM_write_bio_X509(out, &certificate); });
}

std::string to_pem(const EVP_PKEY& private_key) {
  return written([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, &private_key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string subject_entry(const X509& certificate, int nid) {
  std::array<char, 256> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), nid, text.data(), text.size());
  return text.data();
}

std::optional<Identity> identity_in(const X509& certificate) {
  const auto* const role =
      std::ranges::find(kNodeRoleNames, subject_entry(certificate, NID_organizationalUnitName));
  const auto address = address_in(certificate);
  if (role == kNodeRoleNames.end() || !address) return std::nullopt;
  return Identity{subject_entry(certificate, NID_commonName),
                  static_cast<NodeRole>(role - kNodeRoleNames.begin()), *address};
}

}  // namespace perch::security
