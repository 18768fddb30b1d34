#include "daemon/etcd/trust.h"

#include "daemon/etcd/command.h"
#include "daemon/files.h"

namespace perch::daemon::etcd {

Trust::Trust(const NodeConfig& config, const std::set<std::string>& certificates) : config_(config) {
  if (!config.credentials) return;
  // The copy may be newer than the file that this controller was started with.
  if (const auto copy = read_file(revocations_file(config))) (void)config.credentials->revoke(*copy);
  learn(certificates);
  learn({config.credentials->certificate_pem()});
}

void Trust::learn(const std::set<std::string>& certificates) {
  if (!config_.credentials) return;
  for (const std::string& pem : certificates) {
    if (known_.contains(pem)) continue;  // no other thread writes
    const security::Certificate certificate = security::read_certificate(pem);
    const auto holder = certificate ? config_.credentials->recognize(*certificate) : fail("malformed");
    if (!holder || holder->identity.role != Role::controller) continue;
    const std::scoped_lock lock(mutex_);
    known_.emplace(security::to_pem(*certificate), *holder);
  }
}

std::set<std::string> Trust::certificates() const {
  std::set<std::string> certificates;
  for (const auto& [pem, holder] : known_) certificates.insert(pem);
  return certificates;
}

bool Trust::learn_revocations(const std::vector<Standing>& others) {
  if (!config_.credentials) return false;
  const size_t before = config_.credentials->revocations().count();
  // A list that is empty, or not the authority's, is refused.
  for (const Standing& other : others) (void)config_.credentials->revoke(other.revocation_list);
  return config_.credentials->revocations().count() > before;
}

size_t Trust::revoked() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(known_, [](const auto& entry) { return entry.second.standing.revoked(); });
}

bool Trust::admits(Ipv4Address address, std::optional<std::string_view> name) const {
  if (revoked() == 0) return true;
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(known_, [&](const auto& entry) {
    const security::Identity& holder = entry.second.identity;
    return holder.address == address && (!name || holder.name == *name) && !entry.second.standing.revoked();
  });
}

bool Trust::is_known_to_most(const std::vector<Standing>& others, size_t voters) const {
  if (!config_.credentials || revoked() == 0) return true;
  const auto knowing = std::ranges::count_if(others, [this](const Standing& other) {
    return other.state == State::voting &&
           std::ranges::any_of(other.record.certificates, [this](const std::string& pem) {
             const auto holder = known_.find(pem);
             return holder != known_.end() && holder->second.identity.address == config_.address &&
                    !holder->second.standing.revoked();
           });
  });
  return 2 * static_cast<size_t>(knowing) > voters;
}

// The proxy reads the list for each connection, and gets a copy that is known to be good.
Result<> Trust::save_list() {
  if (!config_.credentials) return Ok{};
  const std::string list = config_.credentials->revocations().latest_pem();
  if (list.empty() || list == saved_list_) return Ok{};
  auto saved = replace_file(revocations_file(config_), list);
  if (saved) saved_list_ = list;
  return saved;
}

}  // namespace perch::daemon::etcd
