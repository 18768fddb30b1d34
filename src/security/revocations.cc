#include "security/revocations.h"

namespace perch::security {
namespace {

using Share = std::shared_ptr<Revocations>;

// Where a TLS context keeps its Share.
int slot() {
  static const int index = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* share, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<Share*>(share); });
  return index;
}

// OpenSSL's own check wants a list that is in date, and so would stop a site whose list nobody had renewed.
int verify(X509_STORE_CTX* chain, void* revocations) {
  if (X509_verify_cert(chain) != 1) return 0;
  if (!static_cast<Revocations*>(revocations)->standing_of(*X509_STORE_CTX_get0_cert(chain)).revoked())
    return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_CERT_REVOKED);
  X509_STORE_CTX_get_verify_cb(chain)(0, chain);
  return 0;
}

}  // namespace

Result<> Revocations::add(std::string_view list_pem, X509& authority) {
  const RevocationList list = read_revocation_list(list_pem);
  if (!list || X509_CRL_verify(list.get(), X509_get0_pubkey(&authority)) != 1)
    return fail("is not a revocation list of this site's authority");
  const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(list.get());
  const int size = sk_X509_REVOKED_num(entries);
  const std::scoped_lock lock(mutex_);
  for (int i = 0; i < size; ++i) {
    if (!flag_of(*X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i)))->exchange(true))
      ++count_;
  }
  if (size <= longest_) return Ok{};
  longest_ = size;
  latest_pem_ = to_pem(*list);
  return Ok{};
}

std::shared_ptr<std::atomic<bool>> Revocations::flag_of(const ASN1_INTEGER& serial) {
  auto& flag =
      revoked_[std::string(text_of(Bytes(ASN1_STRING_get0_data(&serial), ASN1_STRING_length(&serial))))];
  if (!flag) flag = std::make_shared<std::atomic<bool>>(false);
  return flag;
}

Standing Revocations::standing_of(const X509& certificate) {
  const std::scoped_lock lock(mutex_);
  return {flag_of(*X509_get0_serialNumber(&certificate))};
}

void Revocations::apply_to(SSL_CTX& context) {
  SSL_CTX_set_cert_verify_callback(&context, verify, this);
  SSL_CTX_set_ex_data(&context, slot(), new Share(shared_from_this()));
}

size_t Revocations::count() const {
  const std::scoped_lock lock(mutex_);
  return count_;
}

std::string Revocations::latest_pem() const {
  const std::scoped_lock lock(mutex_);
  return latest_pem_;
}

Standing standing_of_peer(const SSL& connection) {
  const auto* share = static_cast<Share*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(&connection), slot()));
  const X509* certificate = SSL_get0_peer_certificate(&connection);
  return share != nullptr && certificate != nullptr ? (*share)->standing_of(*certificate) : Standing{};
}

}  // namespace perch::security
