#include "host/pages.h"

#include "sandbox/show.h"

namespace perch::host {
namespace {

using nlohmann::json;

constexpr size_t kSliceRows = 20;

}  // namespace

bool Pages::start(const proto::Query& query, const json& arguments) {
  const json limit = arguments.value("limit", json(sandbox::Question{}.limit));
  if ((query.what() != "routes" && query.what() != "fib") || !limit.is_number_unsigned() ||
      limit <= kSliceRows)
    return false;
  open_.push_back({query.id(), CustomerId{query.customer()}, query.what(), arguments,
                   std::min(limit.get<size_t>(), sandbox::Question::kMaxLimit)});
  return true;
}

Time Pages::poll(Time now) {
  if (open_.empty()) return kNever;
  Page page = std::move(open_.front());
  open_.pop_front();
  if (auto answer = add_slice(page)) {
    reply_(page.query, *std::move(answer));
  } else {
    open_.push_back(std::move(page));
  }
  return open_.empty() ? kNever : now;
}

std::optional<Result<std::string>> Pages::add_slice(Page& page) {
  const size_t rows = std::min(page.left, kSliceRows);
  page.arguments["limit"] = rows;
  page.left -= rows;
  const Result<json> slice = ask_(page.customer, page.what, page.arguments);
  if (!slice) return slice.error();
  for (const json& row : slice->at(page.what))
    page.rows += (page.rows.empty() ? "" : ",") + *node::to_text(row);
  const bool has_next = slice->contains("next");
  if (has_next) page.arguments["after"] = slice->at("next");
  if (has_next && page.left != 0) return std::nullopt;
  return fmt::format(R"({{"{}":[{}]{}}})", page.what, page.rows,
                     has_next ? R"(,"next":)" + slice->at("next").dump() : "");
}

}  // namespace perch::host
