#include "config/secrets.h"

namespace perch::config {
namespace {

std::string password_of(const Customer* customer, const Neighbour& neighbour) {
  if (!customer) return "";
  const auto found = std::ranges::find_if(customer->neighbours, [&](const Neighbour& stored) {
    return stored.address == neighbour.address &&
           (stored.circuit == neighbour.circuit || stored.circuit.empty() || neighbour.circuit.empty());
  });
  return found == customer->neighbours.end() ? "" : found->md5_password;
}

std::string password_of(const Site* site, const BorderPeer& peer) {
  if (!site || !site->borders) return "";
  for (const BorderPeer& stored : site->borders->peers) {
    if (stored.address == peer.address) return stored.md5_password;
  }
  return "";
}

Problem no_stored_password(std::string path, const auto& holder) {
  return {std::move(path),
          fmt::format("{} keeps the stored password, but {} has none; give the password itself", kRedacted,
                      holder)};
}

std::optional<Problem> restore_secrets(Evpn& evpn, const std::vector<EvpnPeer>& stored, bool was_stored) {
  for (size_t i = 0; i < evpn.peers.size(); ++i) {
    EvpnPeer& peer = evpn.peers[i];
    if (peer.md5_password != kRedacted) continue;
    const auto before = std::ranges::find_if(
        stored, [&](const EvpnPeer& each) { return each.address == peer.address && each.rack == peer.rack; });
    if (before != stored.end() && !before->md5_password.empty()) {
      peer.md5_password = before->md5_password;
    } else if (!was_stored) {
      return no_stored_password(fmt::format("evpn.peers[{}].md5_password", i), peer.address);
    }
  }
  return std::nullopt;
}

}  // namespace

Customer redacted(Customer customer) {
  for (Neighbour& neighbour : customer.neighbours) {
    if (!neighbour.md5_password.empty()) neighbour.md5_password = kRedacted;
  }
  return customer;
}

std::optional<Problem> restore_secrets(Customer& customer, const Customer* stored) {
  for (size_t i = 0; i < customer.neighbours.size(); ++i) {
    Neighbour& neighbour = customer.neighbours[i];
    if (neighbour.md5_password != kRedacted) continue;
    neighbour.md5_password = password_of(stored, neighbour);
    if (neighbour.md5_password.empty()) {
      return no_stored_password(fmt::format("neighbours[{}].md5_password", i), neighbour.address);
    }
  }
  return std::nullopt;
}

Site redacted(Site site) {
  for (EvpnPeer& peer : site.evpn ? std::span(site.evpn->peers) : std::span<EvpnPeer>()) {
    if (!peer.md5_password.empty()) peer.md5_password = kRedacted;
  }
  if (!site.borders) return site;
  if (!site.borders->client_password.empty()) site.borders->client_password = kRedacted;
  for (BorderPeer& peer : site.borders->peers) {
    if (!peer.md5_password.empty()) peer.md5_password = kRedacted;
  }
  return site;
}

std::optional<Problem> restore_secrets(Site& site, const Site* stored, bool was_stored) {
  if (site.evpn) {
    const Evpn before = stored && stored->evpn ? *stored->evpn : Evpn{};
    if (auto problem = restore_secrets(*site.evpn, before.peers, was_stored)) return problem;
  }
  if (!site.borders) return std::nullopt;
  std::string& client_password = site.borders->client_password;
  if (client_password.empty() || client_password == kRedacted)
    client_password = stored && stored->borders ? stored->borders->client_password : "";
  for (size_t i = 0; i < site.borders->peers.size(); ++i) {
    BorderPeer& peer = site.borders->peers[i];
    if (peer.md5_password != kRedacted) continue;
    peer.md5_password = password_of(stored, peer);
    if (peer.md5_password.empty())
      return no_stored_password(fmt::format("borders.peers[{}].md5_password", i), peer.address);
  }
  return std::nullopt;
}

}  // namespace perch::config
