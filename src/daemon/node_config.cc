#include "daemon/node_config.h"

#include <bit>
#include <functional>
#include <map>
#include <regex>
#include <set>

#include <absl/strings/numbers.h>

#include "daemon/files.h"
#include "security/token.h"
#include "security/yaml_document.h"

namespace perch::daemon {
namespace {

constexpr size_t kMaxControllers = 7;

// A value and the path to it. Problems are thrown as yaml-cpp throws its own, to be caught in one place.
struct Value {
  YAML::Node node;
  std::string key;
  YAML::Mark mark;

  [[noreturn]] void reject(std::string_view why) const {
    throw YAML::Exception(mark, key.empty() ? std::string(why) : fmt::format("{}: {}", key, why));
  }

  [[nodiscard]] Value member(const std::string& name, const YAML::Node& value, YAML::Mark at) const {
    return {value, key.empty() ? name : key + "." + name, at};
  }

  [[nodiscard]] Value member(const std::string& name) const {
    return member(name, node[name], node[name].Mark());
  }

  [[nodiscard]] const std::string& text() const {
    if (!node.IsScalar() || node.Scalar().empty()) reject("needs a single value");
    return node.Scalar();
  }
};

using Setter = std::function<void(const Value&)>;

void read_map(const Value& map, const std::map<std::string, Setter>& setters,
              std::initializer_list<const char*> required) {
  if (!map.node.IsMap()) map.reject("expected keys with values");
  std::set<std::string> seen;
  for (const auto& entry : map.node) {
    const std::string& name = entry.first.Scalar();
    const Value value = map.member(name, entry.second, entry.first.Mark());
    if (!setters.contains(name)) value.reject("unknown key");
    if (!seen.insert(name).second) value.reject("given twice");
    setters.at(name)(value);
  }
  for (const char* name : required) {
    if (!seen.contains(name)) map.member(name, {}, map.mark).reject("missing");
  }
}

template <class T>
Setter number(T& field, uint32_t least, uint32_t most) {
  return [&field, least, most](const Value& value) {
    uint32_t parsed = 0;
    if (!absl::SimpleAtoi(value.text(), &parsed) || parsed < least || parsed > most) {
      value.reject(fmt::format("must be a number from {} to {}", least, most));
    }
    field = static_cast<T>(parsed);
  };
}

Setter port(uint16_t& field) { return number(field, 1, 65'535); }

Setter text(auto& field) {
  return [&field](const Value& value) { field = value.text(); };
}

Setter name(std::string& field) {
  return [&field](const Value& value) {
    field = value.text();
    if (!security::is_name(field)) value.reject(fmt::format("must be {}", security::kNameRule));
  };
}

Setter address(Ipv4Address& field) {
  return [&field](const Value& value) {
    const auto parsed = Ipv4Address::parse(value.text());
    if (!parsed || parsed->value == 0 || IpAddress::from(*parsed).is_multicast()) {
      value.reject("must be the IPv4 address of one machine");
    }
    field = *parsed;
  };
}

Setter addresses(std::vector<Ipv4Address>& field) {
  return [&field](const Value& list) {
    if (!list.node.IsSequence()) return address(field.emplace_back())(list);
    for (const YAML::Node& node : list.node) {
      const Value item{node, fmt::format("{}[{}]", list.key, field.size()), node.Mark()};
      address(field.emplace_back())(item);
    }
  };
}

Setter flag(bool& field) {
  return [&field](const Value& value) {
    if (value.text() != "true" && value.text() != "false") value.reject("must be true or false");
    field = value.text() == "true";
  };
}

Setter token_hash(std::string& field) {
  return [&field](const Value& value) {
    field = value.text();
    if (!security::is_token_hash(field)) value.reject("must be 64 lower-case hexadecimal digits");
  };
}

Setter log_level(spdlog::level::level_enum& field) {
  return [&field](const Value& value) {
    field = spdlog::level::from_str(value.text());
    if (field == spdlog::level::off && value.text() != "off")
      value.reject("must be debug, info, warning, error or off");
  };
}

Setter hook(std::optional<offload::Hook>& field) {
  return [&field](const Value& value) {
    if (value.text() == "auto") return;
    const auto* name = std::ranges::find(offload::kHookNames, value.text());
    if (name == offload::kHookNames.end()) value.reject("must be auto, xdp, tc or udp");
    field = static_cast<offload::Hook>(name - offload::kHookNames.begin());
  };
}

Setter power_of_two(uint32_t& field, uint32_t least, uint32_t most) {
  return [&field, least, most](const Value& value) {
    number(field, least, most)(value);
    if (!std::has_single_bit(field)) value.reject("must be a power of two");
  };
}

Setter controllers(std::vector<controller::Peer>& field) {
  return [&field](const Value& list) {
    if (!list.node.IsSequence() || list.node.size() == 0 || list.node.size() > kMaxControllers) {
      list.reject(fmt::format("must be a list of 1 to {} of {{name, address}}", kMaxControllers));
    }
    for (const YAML::Node& node : list.node) {
      const Value item{node, fmt::format("{}[{}]", list.key, field.size()), node.Mark()};
      controller::Peer peer;
      read_map(item, {{"name", name(peer.name)}, {"address", address(peer.address)}}, {"name", "address"});
      for (const controller::Peer& other : field) {
        if (other.name == peer.name || other.address == peer.address) item.reject("repeats " + other.name);
      }
      field.push_back(peer);
    }
  };
}

Setter endpoints(std::vector<std::string>& field) {
  return [&field](const Value& list) {
    if (!list.node.IsSequence() || list.node.size() == 0) list.reject("must be a list of HOST:PORT");
    for (const YAML::Node& node : list.node) {
      const Value item{node, fmt::format("{}[{}]", list.key, field.size()), node.Mark()};
      static const std::regex kEndpoint(R"(([\w.-]{1,253}|\[[0-9a-f:]{2,39}\]):\d{1,5})");
      if (!std::regex_match(item.text(), kEndpoint)) item.reject("must be HOST:PORT, with no scheme");
      field.push_back(item.text());
    }
  };
}

// It holds the BGP passwords, so only an insecure site may do without TLS.
void read_etcd(const Value& map, NodeConfig& config) {
  EtcdCluster& etcd = config.etcd.emplace();
  const std::map<std::string, Setter> setters{{"endpoints", endpoints(etcd.endpoints)},
                                              {"prefix", text(etcd.prefix)},
                                              {"ca_file", text(etcd.ca_file)},
                                              {"cert_file", text(etcd.cert_file)},
                                              {"key_file", text(etcd.key_file)}};
  const bool has_tls = !config.insecure || (map.node.IsMap() && map.node.size() > 2);
  if (has_tls) return read_map(map, setters, {"endpoints", "prefix", "ca_file", "cert_file", "key_file"});
  read_map(map, setters, {"endpoints", "prefix"});
}

void check_place_among_controllers(const Value& root, const NodeConfig& config, Role role) {
  const auto listed = std::ranges::find(config.controllers, config.name, &controller::Peer::name);
  if (role != Role::controller) {
    if (listed != config.controllers.end()) root.member("name").reject("belongs to a controller");
    return;
  }
  if (listed == config.controllers.end()) root.member("name").reject("is not among the controllers");
  if (listed->address != config.address) {
    root.member("address").reject(fmt::format("is {} in the list of controllers", listed->address));
  }
}

void check_ports_differ(const Value& root, const NodeConfig& config, Role role) {
  std::map<std::string, uint16_t> ports{{"port", config.port}, {"metrics_port", config.metrics_port}};
  if (role == Role::io) ports["vxlan_port"] = config.vxlan_port;
  if (role == Role::controller) {
    ports.insert({{"api_port", config.api_port},
                  {"etcd_client_port", config.etcd_client_port},
                  {"etcd_peer_port", config.etcd_peer_port}});
  }
  for (const auto& [key, number] : ports) {
    for (const auto& [other_key, other] : ports) {
      if (root.node[key] && key != other_key && number == other)
        root.member(key).reject("is also " + other_key);
    }
  }
}

NodeConfig read_config(const Value& root, Role role) {
  NodeConfig config;
  read_map(root,
           {{"name", name(config.name)},
            {"rack", name(config.rack)},
            {"address", address(config.address)},
            {"controllers", controllers(config.controllers)},
            {"port", port(config.port)},
            {"vxlan_port", port(config.vxlan_port)},
            {"api_port", port(config.api_port)},
            {"metrics_port", port(config.metrics_port)},
            {"etcd_client_port", port(config.etcd_client_port)},
            {"etcd_peer_port", port(config.etcd_peer_port)},
            {"oldest_format", number(config.oldest_format, 1, raw(kFormats.newest))},
            {"newest_format", number(config.newest_format, 1, raw(kFormats.newest))},
            {"bundle_bytes", number(config.bundle_bytes, 1'200, 65'000)},
            {"linger_us", number(config.linger_us, 0, 10'000)},
            {"memory_mb", number(config.memory_mb, 1, 64 << 20)},
            {"fast_path", hook(config.fast_path)},
            {"fast_path_mb",
             power_of_two(config.fast_path_mb, offload::kLeastTableMegabytes, offload::kMostTableMegabytes)},
            {"copy_mb_per_s", number(config.copy_mb_per_s, 1, 100'000)},
            {"capacity_pps", number(config.capacity_pps, 1, 2'000'000'000)},
            {"drain_timeout_s", number(config.drain_timeout_s, 0, 86'400)},
            {"data_dir", text(config.data_dir)},
            {"power_status_command", text(config.power_status_command)},
            {"etcd", [](const Value& /*read below, as it depends on `insecure`*/) {}},
            {"replaces", addresses(config.replaces)},
            {"insecure", flag(config.insecure)},
            {"key_file", text(config.key_file)},
            {"ca_file", text(config.ca_file)},
            {"revoked_file", text(config.revoked_file)},
            {"admin_token_sha256", token_hash(config.admin_token_sha256)},
            {"log_level", log_level(config.log_level)}},
           {"name", "rack", "address", "controllers"});
  if (root.node["etcd"] && role != Role::controller) root.member("etcd").reject("is only for controllers");
  if (root.node["etcd"]) read_etcd(root.member("etcd"), config);
  check_place_among_controllers(root, config, role);
  check_ports_differ(root, config, role);
  if (config.oldest_format > config.newest_format)
    root.member("oldest_format").reject("is above newest_format");
  if (config.insecure) config.admin_token_sha256.clear();
  return config;
}

Result<> load_revocations(const NodeConfig& config) {
  if (std::error_code error; !exists(config.revoked_file, error)) return Ok{};
  const auto list = read_file(config.revoked_file);
  if (!list) return list.error();
  if (const Result<> added = config.credentials->revoke(*list); !added)
    return fail("{} {}", config.revoked_file.string(), added.error().message);
  if (config.credentials->is_revoked())
    return fail("{} has been revoked; `perch renew` makes a new one", config.key_file.string());
  return Ok{};
}

Result<> load_etcd_tls(EtcdCluster& etcd, const std::filesystem::path& folder) {
  EtcdTls& tls = etcd.tls.emplace();
  for (const auto& [name, file, pem, label] :
       {std::tuple("ca_file", etcd.ca_file, &tls.authority, "CERTIFICATE"),
        std::tuple("cert_file", etcd.cert_file, &tls.certificate, "CERTIFICATE"),
        std::tuple("key_file", etcd.key_file, &tls.key, "PRIVATE KEY")}) {
    const auto text = read_file(folder / file);
    if (!text) return fail("etcd.{}: {}", name, text.error().message);
    if (text->find(fmt::format("{}-----", label)) == std::string::npos)
      return fail("etcd.{}: {} holds no {} in PEM", name, (folder / file).string(), label);
    *pem = *text;
  }
  return Ok{};
}

Result<> load_credentials(NodeConfig& config, Role role) {
  using std::filesystem::perms;
  const std::string file = config.key_file.string();
  const auto key = read_file(config.key_file);
  const auto ca = read_file(config.ca_file);
  if (!key || !ca)
    return fail("{}; `perch init` or `perch add-node` makes it", (key ? ca : key).error().message);
  if (std::error_code error;
      (status(config.key_file, error).permissions() & perms::others_read) != perms::none)
    return fail("{0} holds a private key and anybody can read it; run: chmod o-r {0}", file);

  auto credentials = security::Credentials::from_pem(*key, *ca);
  if (!credentials) return fail("{}: {}", file, credentials.error().message);
  const security::Identity& identity = (*credentials)->identity();
  if (identity != security::Identity{config.name, role, config.address}) {
    return fail("{} is for the {} {} at {}, not the {} {} at {}", file, name_of(identity.role), identity.name,
                identity.address, name_of(role), config.name, config.address);
  }
  config.credentials = *std::move(credentials);
  return load_revocations(config);
}

}  // namespace

Result<NodeConfig> parse_node_config(const std::string& text, std::string_view file, Role role) {
  try {
    const YAML::Node root = security::load_yaml_document(text);
    return read_config({root, "", root.Mark()}, role);
  } catch (const YAML::Exception& problem) {
    return fail("{}:{}: {}", file, std::max(problem.mark.line, 0) + 1, problem.msg);
  }
}

Result<NodeConfig> read_node_config(const std::filesystem::path& file, Role role) {
  const auto text = read_file(file);
  if (!text) return text.error();
  auto config = parse_node_config(*text, file.string(), role);
  if (!config) return config;
  const std::filesystem::path folder = absolute(file).parent_path();
  if (config->etcd && !config->etcd->ca_file.empty()) {
    if (const Result<> loaded = load_etcd_tls(*config->etcd, folder); !loaded) return loaded.error();
  }
  if (config->insecure) return config;
  config->key_file = folder / config->key_file;
  config->ca_file = folder / config->ca_file;
  config->revoked_file = folder / config->revoked_file;
  if (const Result<> loaded = load_credentials(*config, role); !loaded) return loaded.error();
  return config;
}

}  // namespace perch::daemon
