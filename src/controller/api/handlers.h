#pragma once

// What each request of the API does.

#include "controller/api/leader_state.h"
#include "controller/api/responses.h"

namespace perch::controller {

struct Call {
  LeaderState& leader;
  const Request& request;
  std::vector<std::string> names;  // what stood for each * in the route
  Duration waited{};
  // For its receipt. The handler of a request about an earlier revision puts that revision's here.
  mutable Subjects found_subjects{};

  [[nodiscard]] Cell& cell() const { return leader.cell; }
  [[nodiscard]] std::string argument(const std::string& key) const;
  [[nodiscard]] std::optional<Response> refuse_arguments_but(
      std::initializer_list<std::string_view> keys) const;
  [[nodiscard]] bool flag(const std::string& key) const { return argument(key) == "true"; }
};

// Nothing, to be called again a little later.
using Answer = std::optional<Response>;

// The one road to the catalog: signs the edit as the caller's, and stores it unless it comes too late.
Result<Applied, Rejection> store_edit(const Call& call, Edit edit, const char* action,
                                      std::string comment = "");

Answer apply(const Call& call);
Answer get_config(const Call& call);
Answer list_identities(const Call& call);
Answer get_site(const Call& call);
Answer delete_site(const Call& call);
Answer delete_customer(const Call& call);
Answer list_revisions(const Call& call);
Answer get_revision(const Call& call);
Answer rollback(const Call& call);
Answer rename_tenant(const Call& call);
Answer spread_customers(const Call& call);
Answer confirm(const Call& call);
Answer get_backup(const Call& call);
Answer restore(const Call& call);

Answer list_customers(const Call& call);
Answer list_borders(const Call& call);
Answer list_placements(const Call& call);
Answer get_customer(const Call& call);
Answer move_customer(const Call& call);
Answer pardon_customer(const Call& call);
Answer disable(const Call& call);
Answer enable(const Call& call);

Answer get_status(const Call& call);
Answer list_moves(const Call& call);
Answer list_events(const Call& call);
Answer list_incidents(const Call& call);

// These reply when a node has answered.
void show(const Call& call, Reply reply);
void ping(const Call& call, Reply reply);
void capture(const Call& call, Reply reply);
void clear(const Call& call, Reply reply);
void scrape_circuits(const Call& call, Reply reply);
void scrape_peers(const Call& call, Reply reply);

Answer list_nodes(const Call& call);
Answer get_node(const Call& call);
Answer delete_node(const Call& call);
Answer drain(const Call& call);
Answer undrain(const Call& call);
Answer refill(const Call& call);
Answer list_drains(const Call& call);
Answer fence(const Call& call);

Answer claim_patch(const Call& call);
Answer renew_patch(const Call& call);
Answer announce_commands(const Call& call);
Answer end_patch(const Call& call);
Answer list_patches(const Call& call);

Answer get_ticket(const Call& call);
Answer list_tokens(const Call& call);
Answer create_token(const Call& call);
Answer revoke_token(const Call& call);
Answer reinstate_token(const Call& call);
Answer list_audit(const Call& call);
Response who_am_i(LeaderState& leader, const Request& request);

// A blank site whose nodes have reported customers. That is stored, so each new leader knows it at once.
inline bool awaits_restore(const Cell& cell) {
  return cell.has_lost_config() || (cell.is_blank() && cell.era.has_lost_customers);
}

inline Response config_is_lost() {
  return conflict("etcd has no config, but the nodes still serve customers; run `perch restore` first");
}

// A site that awaits its restore must not pass for one without customers.
Answer unless_config_is_lost(const Call& call, Answer (*handler)(const Call&));

// The body as a JSON object; with `keys`, one that has no others. An empty body is an empty object.
Result<Json, Response> object_in(const Request& request);
Result<Json, Response> object_in(const Request& request, std::initializer_list<std::string_view> keys);

Response no_such_customer(const Cell& cell, const std::string& name);
Response no_such_node(const std::string& name);

}  // namespace perch::controller
