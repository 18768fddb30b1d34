// The site's folder: its authority, the first admin's context, and a folder for each node to be copied to it.

#include <cstring>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <sys/file.h>

#include "cli/access/node_file.h"
#include "cli/access/secret_file.h"
#include "cli/commands.h"
#include "security/authority.h"
#include "security/token.h"

namespace perch::cli {
namespace {

namespace fs = std::filesystem;
using security::Authority;
using security::IfThere;
using security::NodeRole;
using security::Readers;

constexpr char kAuthorityFile[] = "authority.pem";
constexpr char kAdminFile[] = "admin.yaml";
constexpr char kControllersFile[] = "controllers.yaml";
constexpr char kRevokedFile[] = "revoked.pem";
constexpr char kRetiredFile[] = "retired.pem";  // the certificates that `renew` has replaced
constexpr char kKeyFile[] = "node.pem";
constexpr char kCaFile[] = "ca.pem";
constexpr char kNodeFile[] = "node.yaml";
constexpr char kUnfinishedFile[] = ".unfinished";  // the names of the nodes that an `init` is making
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

// A link stays one, as it is its target that the operator uses.
void replace_private_file(const fs::path& file, std::string_view text) {
  write_file(weakly_canonical(file), text, IfThere::replace, Readers::owner);
}

// `cp` passes the mode on, and a node must be able to read a copy that belongs to root.
void replace_public_file(const fs::path& file, std::string_view text) {
  write_file(weakly_canonical(file), text, IfThere::replace, Readers::all);
}

// A command that was cut short may have left it.
void create_unless_there(const fs::path& file, const std::string& text) {
  if (read_if_there(file) != text) create_private_file(file, text);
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

// Waits for any other command that is holding it, and keeps the next out until the result is
// dropped.
[[nodiscard]] std::unique_ptr<FILE, int (*)(FILE*)> lock_file(const fs::path& file) {
  // NFS locks only what is open for writing, but the key may have been made read-only.
  std::unique_ptr<FILE, int (*)(FILE*)> lock(std::fopen(file.c_str(), "r+e"), std::fclose);
  if (!lock) lock.reset(std::fopen(file.c_str(), "re"));
  if (!lock || flock(fileno(lock.get()), LOCK_EX) != 0)
    give_up(Cause::failed, "cannot lock {}: {}", file.string(), std::strerror(errno));
  return lock;
}

// The authority's file is never replaced.
[[nodiscard]] auto lock_folder(const fs::path& folder) { return lock_file(folder / kAuthorityFile); }

void write_node(const fs::path& site_folder, const Authority& authority, const NewNode& node,
                const std::string& more) {
  const security::Identity& identity = node.identity;
  const fs::path folder = site_folder / identity.name;
  const bool is_new = create_directory(folder);
  try {
    create_unless_there(folder / kCaFile, authority.certificate_pem());
    if (exists(site_folder / kRevokedFile))
      replace_public_file(folder / kRevokedFile, read_text(site_folder / kRevokedFile));
    create_unless_there(folder / kNodeFile,
                        fmt::format("name: \"{}\"\nrack: \"{}\"\naddress: {}\n{}{}", identity.name, node.rack,
                                    identity.address, read_text(site_folder / kControllersFile), more));
    create_private_file(folder / kKeyFile,
                        authority.issue(identity));  // last, as it makes the folder a node's
    sync_folder_of(folder);
  } catch (const Failure&) {
    if (std::error_code ignored; is_new) remove_all(folder, ignored);
    throw;
  }
}

void say_how_to_install(const fs::path& site_folder, const security::Identity& node) {
  fmt::print("{}: copy it to /etc/perch on {}, and run there: perchd {} --config /etc/perch/node.yaml\n",
             (site_folder / node.name).string(), node.address, name_of(node.role));
}

// But for the authority's. `names` has a line for each node.
std::vector<fs::path> files_of_new_site(const fs::path& folder, const std::string& names) {
  std::vector<fs::path> files{folder / kAdminFile, folder / kControllersFile};
  std::istringstream lines(names);
  for (std::string name; lines >> name && security::is_name(name);) {
    for (const char* file : {kCaFile, kNodeFile, kKeyFile}) files.push_back(folder / name / file);
  }
  return files;
}

// None of its files was there before that `init`, and without its authority none is of use.
void remove_unfinished_site(const fs::path& folder) {
  if (!exists(folder / kUnfinishedFile)) return;
  if (!exists(folder / kAuthorityFile)) {
    for (const fs::path& file : files_of_new_site(folder, read_text(folder / kUnfinishedFile)))
      fs::remove(file);
  }
  fs::remove(folder / kUnfinishedFile);
  sync_folder_of(folder / kUnfinishedFile);
}

void note_unfinished_site(const fs::path& folder, const std::vector<NewNode>& nodes) {
  std::string names;
  for (const NewNode& node : nodes) names += node.identity.name + "\n";
  for (const fs::path& file : files_of_new_site(folder, names)) {
    if (exists(symlink_status(file)))
      give_up(Cause::bad_input, "cannot create {}: File exists", file.string());
  }
  create_private_file(folder / kUnfinishedFile, names);
}

// Also clears away an `init` that was cut short.
void check_is_no_site(const fs::path& folder) {
  remove_unfinished_site(folder);
  if (exists(folder / kAuthorityFile))
    give_up(Cause::bad_input, "{0} is a site's folder already; to add to it, run: perch add-node {0}",
            folder.string());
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

// By its certificate, since a context file may call a site anything.
bool is_site_of(const Authority& authority, const security::SiteContext& site) {
  const std::string certificate = authority.certificate_pem();
  return absl::StrContains(site.ca, absl::StripAsciiWhitespace(certificate));
}

// False if the file does not have the site.
bool tell_admin(const fs::path& file, const Authority& authority,
                const std::function<void(security::SiteContext&)>& change) {
  auto sites = security::read_context(file);
  if (!sites) {
    if (exists(file))  // or else its owner has moved it
      fmt::print(stderr, "perch: {}; that file stays as it is, so change it by hand\n",
                 sites.error().message);
    return false;
  }
  bool has_site = false;
  for (security::SiteContext& site : *sites) {
    if (!is_site_of(authority, site)) continue;
    change(site);
    has_site = true;
  }
  if (has_site) replace_private_file(file, security::print_context(*sites));
  return has_site;
}

// Returns whether the admin's context file has got the list too.
bool revoke_everywhere(const fs::path& folder, const Authority& authority,
                       const std::vector<security::Certificate>& certificates) {
  const fs::path file = folder / kRevokedFile;
  const Result<std::string> list = authority.revoke(read_if_there(file), certificates);
  if (!list) give_up(Cause::bad_input, "{} {}", file.string(), list.error().message);
  replace_public_file(file, *list);
  for (const fs::path& node : node_folders(folder)) replace_public_file(node / kRevokedFile, *list);
  return tell_admin(folder / kAdminFile, authority,
                    [&](security::SiteContext& site) { site.revoked = *list; });
}

// All of them, since the machine at the last one may never have started.
std::string earlier_addresses(const fs::path& folder, const security::Identity& old, Ipv4Address address) {
  std::set<std::string> earlier{to_string(old.address)};
  for (const auto& certificate : security::read_certificates(read_if_there(folder / kRetiredFile))) {
    const auto holder = security::identity_in(*certificate);
    if (holder && holder->name == old.name) earlier.insert(to_string(holder->address));
  }
  earlier.erase(to_string(address));
  return fmt::format("[{}]", fmt::join(earlier, ", "));
}

// The files that a controller's new address or rack changes. Nothing is written.
std::map<fs::path, NodeFile> changed_files(const fs::path& folder, const security::Identity& old,
                                           Ipv4Address address, const std::string& rack) {
  std::map<fs::path, NodeFile> files;
  const auto open = [&](const fs::path& file) -> NodeFile& {
    return files.try_emplace(file, file, read_text(file)).first->second;
  };
  const fs::path own_file = folder / old.name / kNodeFile;
  if (address != old.address) {
    open(folder / kControllersFile).move_controller(old, address);
    for (const fs::path& node : node_folders(folder)) open(node / kNodeFile).move_controller(old, address);
    open(own_file).set("replaces", earlier_addresses(folder, old, address));
  }
  if (!rack.empty()) open(own_file).set("rack", '"' + rack + '"');
  return files;
}

void rewrite(const fs::path& file, const NodeFile& changed) {
  if (const auto text = changed.edited()) return replace_private_file(file, *text);
  replace_private_file(file.string() + ".old", read_text(file));
  replace_private_file(file, changed.printed());
  fmt::print(stderr, "perch: {0} had to be laid out anew; its comments are in {0}.old\n", file.string());
}

}  // namespace

void init(const Arguments& arguments) {
  const fs::path folder = arguments.file;
  if (arguments.api.sites.empty()) give_up(Cause::bad_input, "name the site with --site");
  check_name("the site", arguments.api.sites);
  if (exists(folder)) {
    const auto lock = lock_file(folder);
    check_is_no_site(folder);
  }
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
  const auto lock = lock_file(folder);
  check_is_no_site(folder);  // another `init` may have come first
  note_unfinished_site(folder, nodes);
  create_private_file(folder / kAdminFile, security::print_context({admin}));
  create_private_file(folder / kControllersFile, controllers);
  const std::string admin_hash = fmt::format("admin_token_sha256: {}\n", security::hash_token(admin.token));
  for (const NewNode& node : nodes)
    write_node(folder, authority, node, node.identity.role == NodeRole::controller ? admin_hash : "");
  create_private_file(folder / kAuthorityFile,
                      authority.secret_pem());  // last, as it makes the folder a site's
  remove_unfinished_site(folder);
  for (const NewNode& node : nodes) say_how_to_install(folder, node.identity);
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
  for (const NewNode& node : nodes) {
    write_node(arguments.file, authority, node, "");
    say_how_to_install(arguments.file, node.identity);
  }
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
  const Ipv4Address address = node.identity.address;
  const bool has_rack = arguments.node.find('@') != std::string::npos;
  const auto files = changed_files(folder, old, address, has_rack ? node.rack : "");
  revoke_everywhere(folder, authority, certificates_of({.file = folder, .nodes = {name}}));
  for (const auto& [file, changed] : files) rewrite(file, changed);
  if (address != old.address) {
    tell_admin(folder / kAdminFile, authority, [&](security::SiteContext& site) {
      for (Endpoint& api : site.api) {
        if (api.address == old.address) api.address = address;
      }
    });
  }
  retire_certificate(folder, name);
  replace_private_file(folder / name / kKeyFile, authority.issue(node.identity));
  return address;
}

void revoke(const Arguments& arguments) {
  const fs::path folder = arguments.file;
  const fs::path file = folder / kRevokedFile;
  const Authority authority = read_authority(folder);
  const auto lock = lock_folder(folder);
  const std::vector<security::Certificate> certificates = certificates_of(arguments);
  const bool is_admin_told = revoke_everywhere(folder, authority, certificates);

  fmt::print("{}: copy it to /etc/perch on EVERY node; each takes it up within a second\n", file.string());
  const auto is_controllers = [](const auto& certificate) {
    return security::identity_in(*certificate)->role == NodeRole::controller;
  };
  if (std::ranges::none_of(certificates, is_controllers)) return;
  if (!is_admin_told) return fmt::print("Then put it under `revoked` in every context file.\n");
  fmt::print("Then put it under `revoked` in every context file but {}, which has it.\n",
             (folder / kAdminFile).string());
}

}  // namespace perch::cli
