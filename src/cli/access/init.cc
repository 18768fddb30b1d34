// The site's folder: its authority, the first admin's context, and a folder for each node to be copied to it.

#include <cstring>
#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <sys/file.h>

#include "cli/access/secret_file.h"
#include "cli/commands.h"
#include "security/authority.h"
#include "security/token.h"

namespace perch::cli {
namespace {

namespace fs = std::filesystem;
using security::Authority;
using security::NodeRole;

constexpr char kAuthorityFile[] = "authority.pem";
constexpr char kAdminFile[] = "admin.yaml";
constexpr char kControllersFile[] = "controllers.yaml";
constexpr char kRevokedFile[] = "revoked.pem";
constexpr char kRetiredFile[] = "retired.pem";  // the certificates that `renew` has replaced
constexpr char kKeyFile[] = "node.pem";
constexpr size_t kMaxControllers = 7;

struct NewNode {
  security::Identity identity;
  std::string rack;
};

void check_name(std::string_view what, const std::string& name) {
  if (!security::is_name(name))
    give_up(Cause::bad_input, "{} \"{}\" must be {}", what, name, security::kNameRule);
}

NewNode parse_node(NodeRole role, const std::string& text) {
  const std::pair<std::string, std::string> named = absl::StrSplit(text, absl::MaxSplits('=', 1));
  const std::pair<std::string, std::string> placed = absl::StrSplit(named.second, absl::MaxSplits('@', 1));
  const auto address = Ipv4Address::parse(placed.first);
  if (!address || address->value == 0 || IpAddress::from(*address).is_multicast())
    give_up(Cause::bad_input, "--{}: \"{}\" is not NAME=ADDRESS or NAME=ADDRESS@RACK", name_of(role), text);
  NewNode node{{named.first, role, *address}, placed.second.empty() ? named.first : placed.second};
  check_name("the name", node.identity.name);
  check_name("the rack", node.rack);
  return node;
}

std::string read_text(const fs::path& file) {
  const std::ifstream in(file);
  if (!in) give_up(Cause::bad_input, "cannot read {}; give the folder that `perch init` made", file.string());
  return (std::ostringstream() << in.rdbuf()).str();
}

std::string read_if_there(const fs::path& file) { return exists(file) ? read_text(file) : ""; }

void replace_private_file(const fs::path& file, std::string_view text) {
  const fs::path draft = file.string() + ".new";
  fs::remove(draft);
  create_private_file(draft, text);
  rename(draft, file);
  sync_folder_of(file);
}

std::vector<fs::path> node_folders(const fs::path& folder) {
  std::vector<fs::path> folders;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, missing)) {
    if (exists(entry.path() / kKeyFile, missing)) folders.push_back(entry);
  }
  return folders;
}

security::Identity read_identity(const fs::path& node_folder) {
  const auto certificate = security::read_certificate(read_text(node_folder / kKeyFile));
  const auto identity = certificate ? security::identity_in(*certificate) : std::nullopt;
  if (!identity) give_up(Cause::bad_input, "{} is not a node's", (node_folder / kKeyFile).string());
  return *identity;
}

// Checked against each other and against those that the folder has.
std::vector<NewNode> new_nodes(const Arguments& arguments) {
  std::vector<security::Identity> taken;
  for (const fs::path& folder : node_folders(arguments.file)) taken.push_back(read_identity(folder));
  std::vector<NewNode> nodes;
  for (const auto& [role, list] : arguments.new_nodes) {
    for (const std::string& text : list) {
      const security::Identity& node = nodes.emplace_back(parse_node(role, text)).identity;
      for (const security::Identity& other : taken) {
        if (other.name == node.name || other.address == node.address)
          give_up(Cause::bad_input, "{}: the site has {} at {} already", text, other.name, other.address);
      }
      taken.push_back(node);
    }
  }
  return nodes;
}

Authority read_authority(const fs::path& folder) {
  auto authority = Authority::from_pem(read_text(folder / kAuthorityFile));
  if (!authority)
    give_up(Cause::bad_input, "{} {}", (folder / kAuthorityFile).string(), authority.error().message);
  return *std::move(authority);
}

// Waits for any other command that is changing the folder, and keeps the next out until the result is
// dropped.
[[nodiscard]] std::unique_ptr<FILE, int (*)(FILE*)> lock_folder(const fs::path& folder) {
  const fs::path file = folder / kAuthorityFile;  // which is never replaced
  // NFS locks only what is open for writing, but the key may have been made read-only.
  std::unique_ptr<FILE, int (*)(FILE*)> lock(std::fopen(file.c_str(), "r+e"), std::fclose);
  if (!lock) lock.reset(std::fopen(file.c_str(), "re"));
  if (!lock || flock(fileno(lock.get()), LOCK_EX) != 0)
    give_up(Cause::failed, "cannot lock {}: {}", file.string(), std::strerror(errno));
  return lock;
}

void write_node(const fs::path& site_folder, const Authority& authority, const NewNode& node,
                const std::string& more) {
  const security::Identity& identity = node.identity;
  const fs::path folder = site_folder / identity.name;
  const bool is_new = create_directory(folder);
  try {
    create_private_file(folder / "ca.pem", authority.certificate_pem());
    if (exists(site_folder / kRevokedFile))
      create_private_file(folder / kRevokedFile, read_text(site_folder / kRevokedFile));
    create_private_file(folder / "node.yaml",
                        fmt::format("name: \"{}\"\nrack: \"{}\"\naddress: {}\n{}{}", identity.name, node.rack,
                                    identity.address, read_text(site_folder / kControllersFile), more));
    create_private_file(folder / kKeyFile,
                        authority.issue(identity));  // last, as it makes the folder a node's
    sync_folder_of(folder);
  } catch (const Failure&) {
    if (std::error_code ignored; is_new) remove_all(folder, ignored);
    throw;
  }
  fmt::print("{}: copy it to /etc/perch on {}, and run there: perchd {} --config /etc/perch/node.yaml\n",
             folder.string(), identity.address, name_of(identity.role));
}

std::vector<security::Certificate> certificates_of(const Arguments& arguments) {
  const fs::path folder = arguments.file;
  std::vector<security::Certificate> chosen;
  for (const std::string& name : arguments.nodes) {
    const security::Identity node = read_identity(folder / name);
    const size_t before = chosen.size();
    const std::string present =
        security::to_pem(*security::read_certificate(read_text(folder / name / kKeyFile)));
    for (auto& certificate : security::read_certificates(read_if_there(folder / kRetiredFile) + present)) {
      // A `renew` that was cut short leaves the present one among the retired.
      if (arguments.earlier && security::to_pem(*certificate) == present) continue;
      if (security::identity_in(*certificate) == node) chosen.push_back(std::move(certificate));
    }
    if (chosen.size() == before)
      give_up(Cause::bad_input, "{} has had no earlier certificate; run `perch renew` first", name);
  }
  return chosen;
}

// Keeps a node's present certificate among those that it has had.
void retire_certificate(const fs::path& folder, const std::string& name) {
  const std::string old = security::to_pem(*security::read_certificate(read_text(folder / name / kKeyFile)));
  replace_private_file(folder / kRetiredFile, read_if_there(folder / kRetiredFile) + old);
}

void tell_admin(const fs::path& file, const Authority& authority,
                const std::function<void(security::SiteContext&)>& change) {
  auto sites = security::read_context(file);
  if (!sites) return;  // its owner has moved it
  for (security::SiteContext& site : *sites) {
    if (site.name == authority.site()) change(site);
  }
  replace_private_file(file, security::print_context(*sites));
}

void revoke_everywhere(const fs::path& folder, const Authority& authority,
                       const std::vector<security::Certificate>& certificates) {
  const fs::path file = folder / kRevokedFile;
  const Result<std::string> list = authority.revoke(read_if_there(file), certificates);
  if (!list) give_up(Cause::bad_input, "{} {}", file.string(), list.error().message);
  replace_private_file(file, *list);
  for (const fs::path& node : node_folders(folder)) replace_private_file(node / kRevokedFile, *list);
  tell_admin(folder / kAdminFile, authority, [&](security::SiteContext& site) { site.revoked = *list; });
}

// Gives a key of node.yaml another value, and keeps whatever else the operator has written there.
void set_key(const fs::path& file, const std::string& key, const std::string& value) {
  const std::regex line("^" + key + ":.*\n", std::regex::multiline);
  replace_private_file(file,
                       fmt::format("{}: {}\n{}", key, value, std::regex_replace(read_text(file), line, "")));
}

void move_controller(const fs::path& folder, const Authority& authority, const security::Identity& old,
                     Ipv4Address address) {
  std::vector<fs::path> files{folder / kControllersFile};
  for (const fs::path& node : node_folders(folder)) files.push_back(node / "node.yaml");
  const std::regex mention("(address: )" + absl::StrReplaceAll(to_string(old.address), {{".", "\\."}}) +
                           "\\b");
  for (const fs::path& file : files)
    replace_private_file(file, std::regex_replace(read_text(file), mention, "$01" + to_string(address)));
  // All earlier addresses, since the machine at the last one may never have started.
  const fs::path own_file = folder / old.name / "node.yaml";
  std::set<std::string> earlier{to_string(old.address)};
  for (const auto& certificate : security::read_certificates(read_if_there(folder / kRetiredFile))) {
    const auto holder = security::identity_in(*certificate);
    if (holder && holder->name == old.name) earlier.insert(to_string(holder->address));
  }
  earlier.erase(to_string(address));
  set_key(own_file, "replaces", fmt::format("[{}]", fmt::join(earlier, ", ")));
  tell_admin(folder / kAdminFile, authority, [&](security::SiteContext& site) {
    for (Endpoint& api : site.api) {
      if (api.address == old.address) api.address = address;
    }
  });
}

}  // namespace

void init(const Arguments& arguments) {
  const fs::path folder = arguments.file;
  if (arguments.api.sites.empty()) give_up(Cause::bad_input, "name the site with --site");
  check_name("the site", arguments.api.sites);
  if (exists(folder / kAuthorityFile))
    give_up(Cause::bad_input, "{0} is a site's folder already; to add to it, run: perch add-node {0}",
            folder.string());
  const std::vector<NewNode> nodes = new_nodes(arguments);

  const auto authority = Authority::create(arguments.api.sites);
  security::SiteContext admin{arguments.api.sites, {}, authority.certificate_pem(), security::new_token()};
  std::string controllers = "controllers:\n";
  for (const auto& [node, rack] : nodes) {
    if (node.role != NodeRole::controller) continue;
    admin.api.push_back({node.address, security::kApiPort});
    controllers += fmt::format("  - {{name: \"{}\", address: {}}}\n", node.name, node.address);
  }
  if (admin.api.size() > kMaxControllers)
    give_up(Cause::bad_input, "a site has up to {} controllers", kMaxControllers);

  if (create_directories(folder)) permissions(folder, fs::perms::owner_all);
  sync_folder_of(canonical(folder));
  create_private_file(folder / kAuthorityFile, authority.secret_pem());
  create_private_file(folder / kAdminFile, security::print_context({admin}));
  create_private_file(folder / kControllersFile, controllers);
  const std::string admin_hash = fmt::format("admin_token_sha256: {}\n", security::hash_token(admin.token));
  for (const NewNode& node : nodes)
    write_node(folder, authority, node, node.identity.role == NodeRole::controller ? admin_hash : "");
  fmt::print(
      "\nKeep {} off the nodes: whoever has it can make more. Once they run:\n\n"
      "  export PERCH_CONFIG={}\n  perch status\n",
      (folder / kAuthorityFile).string(), absolute(folder / kAdminFile).string());
}

void add_node(const Arguments& arguments) {
  const Authority authority = read_authority(arguments.file);
  const auto lock = lock_folder(arguments.file);
  const std::vector<NewNode> nodes = new_nodes(arguments);
  if (nodes.empty()) give_up(Cause::bad_input, "name a node with --host or --io");
  for (const NewNode& node : nodes) write_node(arguments.file, authority, node, "");
}

void renew(const Arguments& arguments) {
  const fs::path folder = arguments.file;
  const Authority authority = read_authority(folder);
  const auto lock = lock_folder(folder);
  for (const std::string& name : arguments.nodes) {
    const fs::path file = folder / name / kKeyFile;
    const std::string renewed = authority.issue(read_identity(folder / name));
    retire_certificate(folder, name);
    replace_private_file(file, renewed);
    fmt::print("{}: copy it to /etc/perch on {}, then drain and restart that node\n", file.string(), name);
  }
}

std::string authority_certificate(const std::string& folder) {
  return read_authority(folder).certificate_pem();
}

Ipv4Address reissue_controller(const Arguments& arguments) {
  const fs::path folder = arguments.file;
  const Authority authority = read_authority(folder);
  const auto lock = lock_folder(folder);
  const std::string name = arguments.node.substr(0, arguments.node.find('='));
  const security::Identity old = read_identity(folder / name);
  if (old.role != NodeRole::controller) give_up(Cause::bad_input, "{} is not a controller", name);
  const NewNode node =
      name == arguments.node ? NewNode{old} : parse_node(NodeRole::controller, arguments.node);
  for (const fs::path& each : node_folders(folder)) {
    if (const auto other = read_identity(each); other.name != name && other.address == node.identity.address)
      give_up(Cause::bad_input, "{}: the site has {} at {} already", arguments.node, other.name,
              other.address);
  }
  revoke_everywhere(folder, authority, certificates_of({.file = folder, .nodes = {name}}));
  if (node.identity.address != old.address) move_controller(folder, authority, old, node.identity.address);
  if (arguments.node.find('@') != std::string::npos)
    set_key(folder / name / "node.yaml", "rack", '"' + node.rack + '"');
  retire_certificate(folder, name);
  replace_private_file(folder / name / kKeyFile, authority.issue(node.identity));
  return node.identity.address;
}

void revoke(const Arguments& arguments) {
  const fs::path folder = arguments.file;
  const fs::path file = folder / kRevokedFile;
  const Authority authority = read_authority(folder);
  const auto lock = lock_folder(folder);
  const std::vector<security::Certificate> certificates = certificates_of(arguments);
  revoke_everywhere(folder, authority, certificates);

  fmt::print("{}: copy it to /etc/perch on EVERY node; each takes it up within a second\n", file.string());
  const auto is_controllers = [](const auto& certificate) {
    return security::identity_in(*certificate)->role == NodeRole::controller;
  };
  if (std::ranges::none_of(certificates, is_controllers)) return;
  fmt::print("Then put it under `revoked` in every context file but {}, which has it.\n",
             (folder / kAdminFile).string());
}

}  // namespace perch::cli
