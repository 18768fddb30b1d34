#include "daemon/etcd/others.h"

#include <future>

#include "runtime/system.h"

namespace perch::daemon::etcd {

constexpr Duration kAnswerTimeout = 300ms;  // for each step
constexpr Duration kExchangeTimeout = 1s;

std::vector<Standing> Others::standings(const IsFormer& is_former) {
  const size_t revoked = config_.credentials ? config_.credentials->revocations().count() : 0;
  if (std::exchange(revoked_, revoked) != revoked || !api_)
    api_.emplace(config_.address, config_.credentials);
  std::vector<std::future<std::optional<std::pair<Standing, Ipv4Address>>>> answers;
  for (const controller::Peer& peer : config_.controllers) {
    if (peer.name != config_.name)
      answers.push_back(std::async(std::launch::async, &Others::standing_of, this, peer, is_former));
  }
  std::vector<Standing> standings;
  for (auto& answer : answers) {
    auto found = answer.get();
    if (!found) continue;
    found_at_[found->first.name] = found->second;
    standings.push_back(std::move(found->first));
  }
  return standings;
}

std::optional<Client> Others::find_quorum(const std::vector<Standing>& standings) const {
  for (const Standing& other : standings) {
    // A member that is still starting takes connections and leaves them unanswered.
    if (other.state != State::voting) continue;
    Client member(found_at_.at(other.name), config_);
    if (member.commit_nothing()) return member;
  }
  return std::nullopt;
}

Result<Version> Others::oldest_version(const std::vector<Standing>& standings) const {
  std::set<Version> versions;
  for (const Standing& other : standings) {
    if (other.state != State::voting) continue;
    const auto status = Client(found_at_.at(other.name), config_).status();
    if (const auto version = status ? parse_version(status->version()) : std::nullopt)
      versions.insert(*version);
  }
  if (versions.empty()) return fail("no other etcd member tells its version");
  return *versions.begin();
}

Ipv4Address Others::address_of(const std::string& name) const {
  if (const auto moved = record_.moved.find(name); moved != record_.moved.end()) return {moved->second};
  return std::ranges::find(config_.controllers, name, &controller::Peer::name)->address;
}

std::optional<Standing> Others::standing_at(Ipv4Address address) {
  const auto is_late = [until = runtime::monotonic_now() + kExchangeTimeout] {
    return runtime::monotonic_now() > until;
  };
  const httplib::Result result =
      api_->send({address, config_.api_port}, {.method = "GET", .path = kStandingPath},
                 {kAnswerTimeout, kAnswerTimeout, is_late});
  return result ? parse_standing(result->body) : std::nullopt;
}

std::optional<std::pair<Standing, Ipv4Address>> Others::standing_of(const controller::Peer& peer,
                                                                    const IsFormer& is_former) {
  const auto ask_at = [&](Ipv4Address address) {
    auto standing = standing_at(address);
    return standing && standing->name == peer.name ? std::optional(std::pair(*std::move(standing), address))
                                                   : std::nullopt;
  };
  const Ipv4Address recorded = address_of(peer.name);
  auto found = ask_at(recorded);
  return !found && recorded != peer.address && is_former(peer.name, recorded) ? ask_at(peer.address) : found;
}

}  // namespace perch::daemon::etcd
