#pragma once

// The site's config and its customers': checks an edit against what is stored, and stores it whole, as one
// revision. An apply, a deletion, a disable, a rollback and a restore are all edits. Whoever makes one need
// check nothing: its secrets are restored here, and what is to be stored is validated here.
//
// The tenant is part of a customer's identity. An edit that gives it another deletes the customer and creates
// a new one, unless it merges the two tenants or undoes that. Here a tenant always goes by its first name.

#include "config/document.h"
#include "controller/catalog/claims.h"
#include "controller/catalog/history.h"
#include "controller/catalog/last_counts.h"
#include "controller/catalog/site_size.h"
#include "controller/catalog/target_users.h"
#include "controller/catalog/vacated.h"

namespace perch::controller {

struct Edit {
  std::shared_ptr<const config::Document> document = std::make_shared<config::Document>();
  std::vector<std::string> deletions;
  config::TenantNames::Table names;  // what these tenants are to be called
  bool prunes = false;               // deletes every customer that the document lacks
  bool deletes_site = false;
  bool is_rollback = false;
  bool is_partial = false;         // a rollback of some customers, or of one revision
  std::set<Revision> ends_trials;  // that a rollback undoes
  bool only_ends_trials = false;

  // For a rollback that joins a part of the history to today's config: how the config that had that part
  // differs from today's. See catalog_problems.cc.
  std::shared_ptr<const UndoRecord> former;

  std::optional<Switched> switched;  // all that a disable or an enable changes, which no trial keeps out
  bool may_change_site = false;
  bool merges_tenants = false;  // a customer that it gives another tenant stays the same customer
  bool keeps_tokens = false;    // even of a customer that is left with none of its circuits

  // One customer may take what another has at present. It is then made anew, as is one whose identity
  // differs, and starts when the other's sandbox has let go.
  bool replaces = false;

  Signature signature;
  std::optional<Revision> based_on;  // conflict if anything that it would change has changed since
  std::optional<Duration> confirm_within;
  bool dry_run = false;
  bool only_compares = false;  // a dry run for its diff, which no trial stands in the way of

  // If set, it is shown what would change, and fails if that would undo a later request.
  std::function<Result<>(const RevisionRecord&)> check_order;
};

struct Applied {
  RevisionRecord record;  // if nothing was stored, its revision is the present one
  Changes changes;
};

struct Rejection {
  enum class Kind : uint8_t { invalid, conflict, not_free_yet, forbidden, overtaken };

  config::Problem problem;
  Kind kind = Kind::invalid;
};

class Catalog {
 public:
  // Returns those of the customers that had any.
  using RevokeTokens = std::function<std::set<CustomerId>(const std::set<CustomerId>&, bool dry_run)>;

  Catalog(Cell& cell, const Stored& stored, RevokeTokens revoke_tokens,
          std::function<int64_t()> wall_clock_ms);

  Result<Applied, Rejection> apply(const Edit& edit);

  // Gives out only later revisions and ids from now on. A new revision is one of the site, and so of
  // everyone.
  void skip_to(Revision revision, CustomerId last_id);

  [[nodiscard]] Revision revision() const { return revision_; }
  [[nodiscard]] CustomerId last_id() const { return last_id_; }
  Vacated& vacated() { return vacated_; }
  [[nodiscard]] const Vacated& vacated() const { return vacated_; }
  LastCounts& last_counts() { return last_counts_; }
  History& history() { return history_; }
  [[nodiscard]] const History& history() const { return history_; }

 private:
  struct Change {
    static constexpr size_t kBorder = SIZE_MAX;  // the index of a sandbox that is in no document

    CustomerId id{};
    size_t index = 0;  // in the document
    const Customer* before = nullptr;
    std::shared_ptr<CustomerRecord> record;
    const Customer* replaced = nullptr;  // of the same name, and among the deletions

    [[nodiscard]] bool is_sale() const;  // it replaces another tenant's customer
    [[nodiscard]] bool meets_replaced(Ipv4Address address, config::Label label) const;
    [[nodiscard]] config::Problem locate(config::Problem problem) const;
  };

  struct Plan {
    std::shared_ptr<const config::Site> site;          // afterwards
    std::shared_ptr<const config::TenantNames> names;  // likewise
    std::vector<NewName> new_names;
    bool changes_site = false;
    bool keeps_ids = false;   // of a backup
    bool heirs_wait = false;  // see Edit::replaces
    std::vector<Change> changes;
    std::vector<Customer*> deletions;

    [[nodiscard]] bool empty() const {
      return !changes_site && changes.empty() && deletions.empty() && new_names.empty();
    }
    [[nodiscard]] std::vector<CustomerEdit> customer_edits() const;
    [[nodiscard]] std::set<const Customer*> edited() const;  // changed or deleted
    [[nodiscard]] config::Problem locate(const TargetConflict& conflict) const;
  };

  // A config that was stored whole, by how it differs from the present one.
  struct Precedent {
    const config::Site* site = nullptr;
    std::map<std::string_view, const config::Customer*> customers;  // null for those that it lacked
  };
  class Jury;

  Result<Applied, Rejection> repeat(const Edit& edit, const RevisionRecord& first);
  Result<Plan, config::Problem> plan_for(const Edit& edit);
  std::optional<config::Problem> find_changes(const Edit& edit, const std::set<std::string>& heirs,
                                              Plan& plan) const;
  // catalog_tenants.cc
  [[nodiscard]] bool is_same_party(const Edit& edit, const config::Customer& before,
                                   const config::Customer& after) const;
  void plan_names(const Edit& edit, Plan& plan) const;
  [[nodiscard]] std::optional<config::Problem> check_names(const Plan& plan) const;
  [[nodiscard]] static std::optional<config::Problem> part_labels(Change& change, bool returns);
  std::vector<std::string> revoke_tokens(const Edit& edit, const Plan& plan);
  // catalog_borders.cc
  [[nodiscard]] Result<config::Site, config::Problem> complete_site(const Edit& edit) const;
  [[nodiscard]] bool has_room_for_borders(const config::Document& document) const;
  std::optional<config::Problem> plan_borders(const Edit& edit, Plan& plan) const;
  [[nodiscard]] std::optional<config::Problem> check_internet(const Plan& plan) const;
  // catalog_problems.cc
  [[nodiscard]] std::vector<Precedent> precedents_of(const Edit& edit, const Plan& plan) const;
  std::optional<config::Problem> find_problem(const Plan& plan, std::span<const Precedent> precedents);
  std::optional<config::Problem> check_customers(const Plan& plan, std::span<const Precedent> precedents);
  [[nodiscard]] std::optional<config::Problem> check_site(const Plan& plan) const;
  // catalog_backbone.cc
  static std::optional<config::Problem> check_remote_subnets(const Plan& plan, const config::Site* stored);
  [[nodiscard]] std::optional<config::Problem> check_sandbox_pools(const Plan& plan,
                                                                   const config::Site* stored) const;
  static std::optional<config::Problem> check_new_identities(const Plan& plan);
  // catalog_pairs.cc
  void choose_pairs(const Edit& edit, Plan& plan) const;
  [[nodiscard]] std::optional<config::Problem> check_pairs_exist(const Plan& plan) const;
  [[nodiscard]] std::optional<Rejection> check_change_of_pairs(const Edit& edit, const Plan& plan) const;
  [[nodiscard]] std::optional<Rejection> check_format(const Edit& edit, const Plan& plan) const;
  // catalog_holds.cc
  struct Giver {
    const Customer* customer = nullptr;
    const config::Customer* next = nullptr;  // null if it is deleted
  };
  [[nodiscard]] std::vector<Giver> givers_in(const Plan& plan) const;  // all that may give something up
  [[nodiscard]] InternetHolds internet_given_up_in(const Plan& plan) const;
  [[nodiscard]] std::set<std::string> find_heirs(const Plan& plan) const;
  [[nodiscard]] static bool adds_vni(const config::Customer& before, const config::Customer& after);
  [[nodiscard]] std::optional<Rejection> check_internet_is_free(const Edit& edit, const Plan& plan) const;
  [[nodiscard]] std::optional<Rejection> check_new_internet_targets(const Plan& plan) const;
  // catalog_trials.cc
  [[nodiscard]] std::optional<Rejection> check_trials(const Edit& edit, const Plan& plan);
  [[nodiscard]] std::optional<config::Problem> check_way_back(const std::vector<Revision>& trials,
                                                              const Plan& plan);
  [[nodiscard]] config::PairNumber pairs_that_outlast_trials(const Plan& plan) const;
  void update_trials(const Edit& edit);
  // catalog_shared.cc
  void refill_templates();
  using Record = std::shared_ptr<const CustomerRecord>;
  static Record with_templates(const Record& stored, const config::Site& site);  // the same, if that is equal

  [[nodiscard]] CustomerId last_id_before(const config::Document& document) const;
  [[nodiscard]] std::optional<config::Problem> check_fixed_keys(const Edit& edit, const Plan& plan) const;
  std::optional<config::Problem> claim_in_place_of_the_present(Plan& plan);
  std::optional<config::Problem> claim(std::vector<Change>& changes, const config::Site& site);
  [[nodiscard]] Applied describe(const Edit& edit, const Plan& plan) const;
  [[nodiscard]] std::optional<Rejection> check_turn(const Edit& edit, const Plan& plan) const;
  [[nodiscard]] std::optional<Rejection> check_free(const Edit& edit, const Plan& plan) const;
  void store(const Edit& edit, Plan& plan);
  void store_catalog(bool changes_site);
  void store(Change& change);
  void remove(Customer& customer);
  void forget(CustomerId id);

  Cell& cell_;
  RevokeTokens revoke_tokens_;
  Revision revision_;
  CustomerId last_id_;
  Claims claims_;
  TargetUsers target_users_;
  Vacated vacated_;
  LastCounts last_counts_;
  History history_;
  SiteSize size_{cell_};
};

}  // namespace perch::controller
