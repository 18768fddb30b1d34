#include "cli/configuring/reflector_borders.h"

#include <absl/strings/str_replace.h>

#include "cli/failure.h"
#include "config/secrets.h"

namespace perch::cli {

BorderClients::BorderClients(const config::Site& site, config::BorderPeer reflector)
    : session_(std::move(reflector)),
      asn_(site.asn),
      is_adjacent_(site.core.subnet.contains(IpAddress::from(session_.address))) {
  std::vector<Ipv4Address> addresses = site.borders.value().addresses;
  const auto defaults = config::default_border_addresses(site.core, config::kMostPairs);
  for (auto pair = defaults.begin(); pair != defaults.end() && addresses.size() < site.borders->count();
       pair += 2) {
    if (std::find_first_of(pair, pair + 2, addresses.begin(), addresses.end()) == pair + 2)
      addresses.insert(addresses.end(), pair, pair + 2);
  }
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (session_.is_peer_of(config::kBorderIds[index % config::kBorderIds.size()]))
      borders_.push_back(
          {fmt::format("{}/{}", site.name, config::Borders::name_at(index)), addresses[index]});
  }
}

const std::string& BorderClients::password_for(std::string_view daemon, std::string_view unwritable) const {
  const std::string& password = session_.md5_password;
  if (password == config::kRedacted)
    give_up(Cause::bad_input, "the file has {} for the md5_password of {}; put the password there", password,
            session_.address);
  if (const size_t at = password.find_first_of(unwritable); at != std::string::npos)
    give_up(Cause::bad_input, "the md5_password of {} has a '{}', which {} cannot be given", session_.address,
            password[at], daemon);
  return password;
}

// No packet crosses a border, so its routes stay good when BFD fails: hence `graceful`.
std::string BorderClients::for_bird() const {
  std::string out;
  std::string options;
  if (!session_.md5_password.empty())
    options += fmt::format("  password \"{}\";\n", password_for("BIRD", "\""));
  if (session_.bfd) {
    options += is_adjacent_ ? "  direct;\n  bfd graceful;\n" : "  bfd graceful;\n";
    out += fmt::format("\nprotocol bfd {{ {} {{ interval {} ms; multiplier {}; }}; }}\n",
                       is_adjacent_ ? "interface \"*\"" : "multihop", session_.bfd->interval_ms,
                       session_.bfd->multiplier);
  }
  for (const auto& [name, address] : borders_) {
    out += fmt::format(
        "\nprotocol bgp perch_{} from perch {{\n  description \"{}\";\n  neighbor {} as {};\n{}}}\n",
        absl::StrReplaceAll(to_string(address), {{".", "_"}}), name, address, asn_, options);
  }
  return out;
}

std::string BorderClients::for_frr(std::string_view group) const {
  std::string out;
  for (const auto& [name, address] : borders_) {
    out += fmt::format(" neighbor {0} peer-group {2}\n neighbor {0} description {1}\n", address, name, group);
    if (!session_.md5_password.empty())
      out += fmt::format(" neighbor {} password {}\n", address, password_for("FRR", " "));
    if (session_.bfd) {
      out += fmt::format(" neighbor {0} bfd {1} {2} {2}\n neighbor {0} bfd check-control-plane-failure\n",
                         address, session_.bfd->multiplier, session_.bfd->interval_ms);
    }
  }
  return out;
}

std::string BorderClients::for_gobgp() const {
  if (session_.bfd) give_up(Cause::failed, "GoBGP has no BFD; remove `bfd` from peer {}", session_.address);
  std::string out;
  for (const auto& [name, address] : borders_) {
    out += fmt::format(R"(
[[neighbors]]
config = {{neighbor-address = "{}", peer-group = "perch", description = "{}", auth-password = '{}'}}
)",
                       address, name, password_for("GoBGP", "'"));
  }
  return out;
}

}  // namespace perch::cli
