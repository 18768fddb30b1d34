#pragma once

// The commands of `perch`. Each prints its result, and throws a Failure if it does not succeed.

#include "cli/sites/client.h"
#include "security/identity.h"

namespace perch::cli {

struct PatchArguments {
  std::string command;
  size_t at_once = 1;
  size_t sites_at_once = 1;
  std::vector<std::string> roles;
  std::vector<std::string> racks;
  std::vector<std::string> skipped;
  double soak_s = 0;
  std::optional<std::string> check;
  std::optional<std::string> until;
  double wave_time_s = 0;
  uint64_t allowed_resets = 0;
  std::string log = "perch-patch.log";
  bool resume = false;
  std::string unit = "node";
  bool allow_short = false;
  std::string version;  // as `perchd --version` prints it

  [[nodiscard]] bool by_rack() const { return unit == "rack"; }
  [[nodiscard]] bool tries_out() const { return soak_s > 0 || check; }
};

// The command line. Each command reads only what it has options for.
struct Arguments {
  Target api;
  bool json = false;
  bool dry_run = false;
  bool wait = false;
  bool unprotected = false;
  bool allow_lost_sessions = false;
  double timeout_s = 900;
  double confirm_within_s = 0;
  bool force = false;
  bool prune = false;
  bool replace = false;
  bool earlier = false;
  bool unchecked = false;
  bool share_targets = false;
  bool keep_tokens = false;
  std::optional<uint64_t> revision;
  std::optional<uint64_t> only_revision;
  double expires_in_s = 0;
  std::optional<uint32_t> pairs;
  std::string comment;
  PatchArguments patch;
  std::string file;
  std::vector<std::string> files;
  std::string customer;
  std::string peer;
  std::string node;
  std::vector<std::string> nodes;
  Query filters;
  uint64_t limit = 0;
  uint64_t count = 5;
  double interval_s = 1;
  double within_s = 0;
  std::string daemon;
  bool despite_lost_withdrawals = false;
  std::string reflector;
  std::string name;
  std::string new_name;
  std::string role;
  std::string command;
  std::map<security::NodeRole, std::vector<std::string>> new_nodes;
};

// seeing/status.cc
void status(const Arguments& arguments);

// seeing/listings.cc
void nodes(const Arguments& arguments);
void get_borders(const Arguments& arguments);
void get_customers(const Arguments& arguments);
void find(const Arguments& arguments);
void list_tokens(const Arguments& arguments);
void check(const Arguments& arguments);

// configuring/revise.cc
void apply(const Arguments& arguments);
void diff(const Arguments& arguments);
void history(const Arguments& arguments);
void rollback(const Arguments& arguments);
void rename_tenant(const Arguments& arguments);
void spread(const Arguments& arguments);
void confirm(const Arguments& arguments);
void backup(const Arguments& arguments);
void restore(const Arguments& arguments);

// configuring/configure.cc
void get_customer(const Arguments& arguments);
void get_site(const Arguments& arguments);
void get_config(const Arguments& arguments);
void delete_customer(const Arguments& arguments);
void delete_site(const Arguments& arguments);
void delete_node(const Arguments& arguments);
void reflector_config(const Arguments& arguments);

// seeing/show.cc
void show_peers(const Arguments& arguments);
void show_peer(const Arguments& arguments);
void show_history(const Arguments& arguments);
void show_routes(const Arguments& arguments);
void show_fib(const Arguments& arguments);
void show_circuits(const Arguments& arguments);
void show_neighbours(const Arguments& arguments);
void show_bmp(const Arguments& arguments);

// seeing/diagnose.cc, capture.cc, events.cc, incidents.cc
void explain(const Arguments& arguments);
void trace(const Arguments& arguments);
void ping(const Arguments& arguments);
void capture(const Arguments& arguments);
void events(const Arguments& arguments);
void incidents(const Arguments& arguments);

// access/init.cc
void init(const Arguments& arguments);
void add_node(const Arguments& arguments);
void renew(const Arguments& arguments);
void revoke(const Arguments& arguments);
// Rewrites the site's folder for a new machine in a controller's place. Returns that machine's address.
Ipv4Address reissue_controller(const Arguments& arguments);

// As PEM, of the site whose folder that is.
std::string authority_certificate(const std::string& folder);

// operating/replace_controller.cc
void replace_controller(const Arguments& arguments);

// access/access.cc
void create_token(const Arguments& arguments);
void revoke_token(const Arguments& arguments);
void reinstate_token(const Arguments& arguments);
void who_am_i(const Arguments& arguments);
void audit(const Arguments& arguments);

// operating/patch.cc, patch_report.cc
void patch(const Arguments& arguments);
void patch_report(const Arguments& arguments);

// operating/sessions.cc
void clear(const Arguments& arguments);
void disable(const Arguments& arguments);
void enable(const Arguments& arguments);

// operating/operate.cc
void move(const Arguments& arguments);
void drain(const Arguments& arguments);
void undrain(const Arguments& arguments);
void refill(const Arguments& arguments);
void fence(const Arguments& arguments);
void pardon(const Arguments& arguments);

}  // namespace perch::cli
