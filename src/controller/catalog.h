#pragma once

// The site's config and its customers': checks a document against what is stored, and stores it whole.

#include "config/document.h"
#include "controller/claims.h"
#include "controller/vacated.h"

namespace perch::controller {

struct Applied {
  Revision revision{};
  std::string_view site = "unchanged";
  std::vector<std::string> created;
  std::vector<std::string> changed;
  size_t unchanged = 0;
};

struct Rejection {
  config::Problem problem;
  bool temporary = false;  // the document is right, but wants something that is not free yet
};

class Catalog {
 public:
  Catalog(Cell& cell, const Stored& stored);

  Result<Applied, Rejection> apply(const config::Document& document, bool dry_run);
  void remove(Customer& customer);
  Result<> remove_site();

  [[nodiscard]] Revision revision() const { return revision_; }
  Vacated& vacated() { return vacated_; }

 private:
  struct Change {
    CustomerId id{};
    size_t index = 0;  // in the document
    const Customer* before = nullptr;
    CustomerRecord record;
    std::string encoded;
  };

  [[nodiscard]] std::optional<config::Problem> check_site(const config::Document& document) const;
  Result<std::vector<Change>, config::Problem> changes_in(const config::Document& document, const config::Site& site);
  std::optional<config::Problem> claim(std::vector<Change>& changes, const config::Site& site);
  void store(Change& change);
  void store_catalog();
  void forget(CustomerId id);

  Cell& cell_;
  Revision revision_;
  CustomerId last_id_;
  Claims claims_;
  Vacated vacated_;
};

}  // namespace perch::controller
