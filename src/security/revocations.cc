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

std::string text_of_serial(const ASN1_INTEGER& serial) {
  return std::string(text_of(Bytes(ASN1_STRING_get0_data(&serial), ASN1_STRING_length(&serial))));
}

std::set<std::string> serials_in(X509_CRL& list) {
  const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(&list);
  std::set<std::string> serials;
  for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i)
    serials.insert(text_of_serial(*X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i))));
  return serials;
}

// Null for each that is malformed.
std::vector<RevocationList> lists_in(std::string_view pem) {
  constexpr std::string_view kBegin = "-----BEGIN X509 CRL-----";
  std::vector<RevocationList> lists;
  for (size_t at = pem.find(kBegin); at != std::string_view::npos; at = pem.find(kBegin, at + 1))
    lists.push_back(read_revocation_list(pem.substr(at)));
  return lists;
}

}  // namespace

Result<> Revocations::add(std::string_view list_pem, X509& authority) {
  const std::vector<RevocationList> lists = lists_in(list_pem);
  const auto is_signed = [&](const RevocationList& list) {
    return list && X509_CRL_verify(list.get(), X509_get0_pubkey(&authority)) == 1;
  };
  if (lists.empty() || !std::ranges::all_of(lists, is_signed))
    return fail("is not a revocation list of this site's authority");
  const std::scoped_lock lock(mutex_);
  for (const RevocationList& list : lists) {
    const std::set<std::string> serials = serials_in(*list);
    const size_t before = count_;
    for (const std::string& serial : serials) count_ += flag_of(serial)->exchange(true) ? 0 : 1;
    if (count_ == before) continue;
    std::erase_if(lists_, [&](const auto& kept) { return std::ranges::includes(serials, kept.second); });
    lists_.emplace(to_pem(*list), serials);
  }
  return Ok{};
}

std::shared_ptr<std::atomic<bool>> Revocations::flag_of(const std::string& serial) {
  auto& flag = revoked_[serial];
  if (!flag) flag = std::make_shared<std::atomic<bool>>(false);
  return flag;
}

Standing Revocations::standing_of(const X509& certificate) {
  const std::scoped_lock lock(mutex_);
  return {flag_of(text_of_serial(*X509_get0_serialNumber(&certificate)))};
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
  std::multimap<size_t, std::string_view, std::greater<>> by_length;
  for (const auto& [pem, serials] : lists_) by_length.emplace(serials.size(), pem);
  std::string all;
  for (const auto& [length, pem] : by_length) all += pem;
  return all;
}

bool Revocations::has_more_than(std::string_view added_pem) const {
  std::set<std::string> serials;
  for (const RevocationList& list : lists_in(added_pem)) {
    if (list) serials.merge(serials_in(*list));
  }
  return count() > serials.size();
}

Standing standing_of_peer(const SSL& connection) {
  const auto* share = static_cast<Share*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(&connection), slot()));
  const X509* certificate = SSL_get0_peer_certificate(&connection);
  return share != nullptr && certificate != nullptr ? (*share)->standing_of(*certificate) : Standing{};
}

}  // namespace perch::security
