#pragma once

// OpenSSL's objects with owners, and their PEM form.

#include <memory>
#include <optional>
#include <vector>

#include <openssl/ssl.h>

#include "security/identity.h"

namespace perch::security {

template <auto kFree>
struct Freed {
  void operator()(auto* object) const { kFree(object); }
};

template <class T, auto kFree>
using Owned = std::unique_ptr<T, Freed<kFree>>;

using Certificate = Owned<X509, X509_free>;
using RevocationList = Owned<X509_CRL, X509_CRL_free>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;

// The first of its kind in the text, or null.
Certificate read_certificate(std::string_view pem);
PrivateKey read_private_key(std::string_view pem);
RevocationList read_revocation_list(std::string_view pem);

std::vector<Certificate> read_certificates(std::string_view pem);

std::string to_pem(const X509& certificate);
std::string to_pem(const X509_CRL& list);
std::string to_pem(const EVP_PKEY& private_key);

// An entry of the subject, such as NID_commonName; empty if there is none.
std::string subject_entry(const X509& certificate, int nid);

// What it says, whoever signed it.
std::optional<Identity> identity_in(const X509& certificate);

}  // namespace perch::security
