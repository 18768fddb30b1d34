#include <set>

#include "config/cost.h"
#include "config/one_line.h"
#include "config/problems.h"
#include "config/route_targets.h"
#include "config/schema.h"
#include "config/tree.h"
#include "config/validate.h"

namespace perch::config {
namespace {

using Node = Tree::Node;
using Kind = Tree::Kind;
using Outcome = std::optional<Problem>;

// Each read() returns a problem with a path from its own node. The callers add theirs on the way out.
//
// A key without a value, or with empty text, is refused: it is most often a slip, and must not pass for "no
// filter" or "no password".
class TreeReader {
 public:
  explicit TreeReader(const Tree& tree) : tree_(tree) {}

  template <class Special = void, class T>
  Outcome read(const Node& node, T& value) const {
    if constexpr (kIsSwitch<T>) {
      const auto is_on = node.kind == Kind::scalar ? parse_truth(tree_.text(node)) : std::nullopt;
      if (is_on.value_or(true)) value.emplace();
      return is_on.has_value() ? std::nullopt : read(node, *value);
    } else if constexpr (kIsOptional<T>) {
      return read<Special>(node, value.emplace());
    } else if constexpr (kIsList<T>) {
      value.clear();  // of its default
      return read_list(node, [&](const Node& item) { return read<Special>(item, value.emplace_back()); });
    } else if constexpr (std::same_as<T, Communities>) {
      return read_list(node, [&](const Node& item) { return read_community(item, value); });
    } else if constexpr (HasSchema<T>) {
      return read_struct(node, value);
    } else {
      if constexpr (std::same_as<Special, ChainForm>) {
        if (node.kind == Kind::list) return read_chain(node, value);
      }
      auto parsed = node.kind == Kind::scalar ? FormOf<T, Special>::parse(tree_.text(node)) : std::nullopt;
      if (!parsed) return unexpected(node, FormOf<T, Special>::expected());
      if constexpr (std::same_as<T, CircuitKey>)
        parsed = CircuitKey{raw(value) | raw(*parsed)};  // see TagForm
      value = std::move(*parsed);
      return std::nullopt;
    }
  }

 private:
  Outcome read_list(const Node& node, auto&& read_item) const {
    if (node.kind != Kind::list) return unexpected(node, "a list");
    for (size_t i = 0; const Node& item : tree_.children(node)) {
      if (const Outcome problem = read_item(item)) return problem->under(fmt::format("[{}]", i));
      ++i;
    }
    return std::nullopt;
  }

  [[nodiscard]] Outcome read_chain(const Node& node, std::string& chain) const {
    if (tree_.children(node).empty())
      return Problem{"", "is empty; leave it out if there is to be none", node.line};
    return read_list(node, [&](const Node& item) -> Outcome {
      const std::string_view name = item.kind == Kind::scalar ? tree_.text(item) : "";
      if (name.empty() || is_chain(name)) return unexpected(item, "the name of a policy");
      if (!chain.empty()) chain += kChainSeparator;
      chain += name;
      return std::nullopt;
    });
  }

  [[nodiscard]] Outcome read_community(const Node& node, Communities& communities) const {
    const std::string_view text = node.kind == Kind::scalar ? tree_.text(node) : "";
    if (const auto standard = parse_community(text)) {
      communities.standard.push_back(*standard);
    } else if (const auto extended = parse_extended_community(text)) {
      communities.extended.push_back(*extended);
    } else if (const auto large = parse_large_community(text)) {
      communities.large.push_back(*large);
    } else if (const auto wildcard = parse_community_wildcard(text)) {
      communities.wildcards.push_back(*wildcard);
    } else {
      return unexpected(node,
                        "a community such as 64500:100, 64500:*, no-export, target:64500:7 or 64500:1:2");
    }
    return std::nullopt;
  }

  template <class T>
  Outcome read_struct(const Node& node, T& value) const {
    if (node.kind != Kind::map) return unexpected(node, "keys and values");
    const auto entries = tree_.children(node);
    for (size_t i = 0; i < entries.size(); i += 2) {
      const std::string_view name = tree_.key(entries[i]);
      if (has_key(entries.first(i), name)) return Problem{std::string(name), "given twice", entries[i].line};
      Outcome problem = read_entry(entries[i], entries[i + 1], value);
      if (!problem && is_empty_text(entries[i + 1]) && !may_be_empty<T>(name, entries))
        problem = {"", "is empty; leave it out if there is to be none", entries[i + 1].line};
      if (problem)
        return problem->under(quotable(name, i == 0 ? "" : tree_.text(entries[i - 2]), entries[i + 1]));
    }
    if constexpr (std::same_as<T, Neighbour>) note_own_keys(entries, value.from_template);
    Outcome missing;
    for_each_key<T>([&](const auto& key) {
      if (missing || key.presence != Presence::required) return;
      if (!has_key(entries, key.name)) missing = {std::string(key.name), "is required", node.line};
    });
    return missing;
  }

  [[nodiscard]] static bool is_empty_text(const Node& node) {
    return node.kind == Kind::scalar && node.size == 0;
  }

  template <class T>
  [[nodiscard]] bool may_be_empty(std::string_view key, std::span<const Node> entries) const {
    // A neighbour has no other way to do without a policy of its template.
    if (std::same_as<T, Neighbour> && is_inherited(key) && has_key(entries, "template")) return true;
    if (key == "name" || key == "template") return true;  // names have rules of their own
    return key == "description" || key == "shutdown_message";
  }

  void note_own_keys(std::span<const Node> entries, TemplateUse& use) const {
    if (!has_key(entries, "template")) return;
    for (size_t i = 0; i < entries.size(); i += 2) use.own_keys.emplace_back(tree_.key(entries[i]));
    std::erase_if(use.own_keys, [](const auto& key) { return key != "template" && !is_inherited(key); });
    std::ranges::sort(use.own_keys);
  }

  // A missing colon or space makes a password part of its key, and a comma makes the rest of it the next key.
  static std::string quotable(std::string_view key, std::string_view previous_key, const Node& value) {
    if (previous_key == "md5_password" && value.kind == Kind::null) return "(after md5_password)";
    const size_t end = key.find_first_of(" :=");
    return end == std::string_view::npos ? abridged(key) : abridged(key.substr(0, end)) + "...";
  }

  template <class T>
  Outcome read_entry(const Node& name, const Node& node, T& value) const {
    Outcome problem;
    bool known = false;
    for_each_key<T>([&, text = tree_.key(name)]<class K>(const K& key) {
      if (key.name != text) return;
      known = true;
      problem = read<typename K::Form>(node, value.*key.member);
      if constexpr (std::same_as<T, Match>) {
        if (!problem && value.*key.member == Match{}.*key.member) problem = empty_condition(node);
      }
    });
    if (known) return problem;
    std::vector<std::string_view> names;
    for_each_key<T>([&](const auto& key) { names.push_back(key.name); });
    return Problem{"", fmt::format("unknown key; the keys here are {}", fmt::join(names, ", ")), name.line};
  }

  // A Match cannot tell an empty condition from none, so a list that a generator left empty would match all.
  static Problem empty_condition(const Node& node) {
    return {"", "is empty; leave it out to match every route, or name an empty prefix list to match none",
            node.line};
  }

  [[nodiscard]] bool has_key(std::span<const Node> entries, std::string_view name) const {
    for (size_t i = 0; i < entries.size(); i += 2) {
      if (tree_.key(entries[i]) == name) return true;
    }
    return false;
  }

  [[nodiscard]] Problem unexpected(const Node& node, std::string_view expected) const {
    const std::string found = node.kind == Kind::scalar ? fmt::format("\"{}\"", abridged(tree_.text(node)))
                              : node.kind == Kind::list ? "a list"
                              : node.kind == Kind::map  ? "keys and values"
                                                        : "nothing";
    return {"", fmt::format("expected {}, found {}", expected, found), node.line};
  }

  const Tree& tree_;
};

Outcome validate(const Document& document) {
  if (const Outcome problem = document.site ? validate(*document.site) : std::nullopt)
    return problem->under("site");
  if (const Outcome problem = document.site ? check_cost(document.site->shared) : std::nullopt)
    return problem->under("site.shared");
  std::set<std::string_view> names;
  for (size_t i = 0; i < document.customers.size(); ++i) {
    const Customer& customer = document.customers[i];
    Outcome problem = validate(customer);
    if (!problem) problem = check_cost(customer);
    if (!problem && !names.insert(customer.name).second)
      problem = {"name", fmt::format("{} is given twice", customer.name)};
    if (problem) return problem->under(fmt::format("customers[{}]", i));
  }
  return std::nullopt;
}

// Editors show these as spaces, and YAML takes them for something else. The parser stumbles on that line or
// on one beside it, for a reason that means nothing to the reader.
Problem with_unseen_cause(std::string_view text, Problem problem) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 3> kUnseen{
      {{"\u00a0", "a no-break space (U+00A0)"},
       {"\u202f", "a narrow no-break space (U+202F)"},
       {"\u200b", "a zero-width space (U+200B)"}}};
  const bool is_syntax = problem.path.empty();
  for (uint32_t number = 1; !text.empty() && number <= problem.line + 1; ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (number + 1 < problem.line) continue;
    // They do no harm in comments and descriptions.
    const std::string_view code = line.substr(0, std::min(line.find('#'), line.find("description")));
    if (is_syntax && number >= problem.line &&
        code.substr(0, code.find_first_not_of(" -\t")).find('\t') != std::string_view::npos)
      return {"", "this line is indented with a tab; YAML takes only spaces", number};
    for (const auto& [bytes, name] : kUnseen) {
      if (code.find(bytes) != std::string_view::npos)
        return {"", fmt::format("this line has {}; type it again with plain spaces", name), number};
    }
  }
  return problem;
}

Result<Document, Problem> read_document(std::string_view text) {
  const auto tree = Tree::parse(text);
  if (!tree) return tree.error();
  Document document;
  if (const Outcome problem = TreeReader(*tree).read(tree->root(), document)) return *problem;
  if (Outcome problem = validate(document)) {
    problem->line = tree->line_of(problem->path);
    return *problem;
  }
  if (document.backup && !document.backup->has_tenants) {
    std::ranges::for_each(document.customers, upgrade_to_tenants);
    document.backup->has_tenants = true;
  }
  return document;
}

}  // namespace

Result<Document, Problem> parse_document(std::string_view text) {
  // A backup has whatever was stored, and must be read all the same. Any other document is refused for these.
  if (has_unicode_controls(text)) {
    auto blanked = read_document(without_unicode_controls(std::string(text)));
    if (blanked && blanked->backup) return blanked;
  }
  auto document = read_document(text);
  if (!document) return with_unseen_cause(text, document.error());
  return document;
}

std::vector<Problem> problems_in(std::string_view text) {
  const auto whole = parse_document(text);
  if (whole) return {};
  std::vector<Problem> problems{whole.error()};
  const auto tree = Tree::parse(text);
  if (!tree || tree->root().kind != Kind::map) return problems;
  const auto try_alone = [&]<class Part>(const Node& node, Part part, const std::string& path) {
    Outcome problem = TreeReader(*tree).read(node, part);
    if (!problem) problem = validate(part);
    if constexpr (std::same_as<Part, Customer>) problem = problem ? problem : check_cost(part);
    if (!problem) return;
    Problem found = problem->under(path);
    if (found.line == 0) found.line = tree->line_of(found.path);
    found = with_unseen_cause(text, found);
    if (found.path != whole.error().path || found.line != whole.error().line) problems.push_back(found);
  };
  const auto entries = tree->children(tree->root());
  for (size_t i = 0; i < entries.size(); i += 2) {
    if (tree->key(entries[i]) == "site") try_alone(entries[i + 1], Site{}, "site");
    if (tree->key(entries[i]) != "customers" || entries[i + 1].kind != Kind::list) continue;
    for (size_t index = 0; const Node& customer : tree->children(entries[i + 1]))
      try_alone(customer, Customer{}, fmt::format("customers[{}]", index++));
  }
  std::ranges::stable_sort(problems, {}, &Problem::line);
  return problems;
}

uint32_t line_of(std::string_view text, std::string_view path) {
  const auto tree = Tree::parse(text);
  return tree ? tree->line_of(path) : 0;
}

}  // namespace perch::config
