// JSON is read as the subset of YAML that it is, so both give the same errors, with lines.

#include "config/tree.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <yaml.h>

#include "base/bytes.h"
#include "base/check.h"
#include "config/size.h"
#include "config/text.h"

namespace perch::config {
namespace {

constexpr size_t kMaxDepth = 32;
constexpr size_t kMaxMergedKeys = 64;
constexpr std::array<std::string_view, 5> kNulls{"", "~", "null", "Null", "NULL"};

// As libyaml expands !!str and its like.
constexpr std::array<std::string_view, 4> kTypeTags{"tag:yaml.org,2002:str", "tag:yaml.org,2002:int",
                                                    "tag:yaml.org,2002:float", "tag:yaml.org,2002:bool"};

std::string_view view(const yaml_char_t* text) { return text ? reinterpret_cast<const char*>(text) : ""; }
uint32_t line_at(const yaml_mark_t& mark) { return static_cast<uint32_t>(mark.line + 1); }

// JSON writes a character beyond U+FFFF as two escapes, and YAML as one. The text is valid JSON.
std::string with_surrogates_joined(std::string_view json) {
  constexpr size_t kEscapeBytes = 6;
  const auto unit_at = [json](size_t at) {
    return std::stoul(std::string(json.substr(at + 2, 4)), nullptr, 16);
  };
  std::string yaml;
  for (size_t at = 0; at < json.size();) {
    if (json.substr(at, 2) == "\\u" && unit_at(at) >> 10 == 0xd800 >> 10) {
      yaml += fmt::format("\\U{:08x}",
                          0x10000 + ((unit_at(at) & 0x3ff) << 10) + (unit_at(at + kEscapeBytes) & 0x3ff));
      at += 2 * kEscapeBytes;
    } else {
      if (json[at] == '\\') yaml += json[at++];
      yaml += json[at++];
    }
  }
  return yaml;
}

class Events {
 public:
  explicit Events(std::string_view text) : text_(text) {
    PERCH_CHECK(yaml_parser_initialize(&parser_));
    yaml_parser_set_input_string(&parser_, bytes_of(text.empty() ? "\n" : text).data(), text.size());
  }
  Events(const Events&) = delete;
  ~Events() {
    yaml_event_delete(&event_);
    yaml_parser_delete(&parser_);
  }

  // Valid until the next call. Null after a syntax error.
  const yaml_event_t* next() {
    yaml_event_delete(&event_);
    return yaml_parser_parse(&parser_, &event_) ? &event_ : nullptr;
  }

  [[nodiscard]] Problem problem() const {
    Problem problem{"", parser_.problem ? parser_.problem : "out of memory", line_at(parser_.problem_mark)};
    if (parser_.error == YAML_READER_ERROR)
      problem.line =
          1 + static_cast<uint32_t>(std::ranges::count(text_.substr(0, parser_.problem_offset), '\n'));
    if (parser_.context != nullptr && std::string_view(parser_.context).ends_with("an alias"))
      return {"", "a value that starts with * needs quotes", problem.line};
    if (parser_.context)
      problem.message += fmt::format(" {} from line {}", parser_.context, line_at(parser_.context_mark));
    return problem;
  }

 private:
  std::string_view text_;
  yaml_parser_t parser_{};
  yaml_event_t event_{};
};

}  // namespace

class Tree::Builder {
 public:
  // Returns what is wrong, or nothing.
  std::string_view on_event(const yaml_event_t& event) {
    const uint32_t line = line_at(event.start_mark);
    switch (event.type) {
      case YAML_DOCUMENT_START_EVENT:
        return done_.empty() ? "" : "only one document is allowed";
      case YAML_SCALAR_EVENT:
        return on_scalar(event, line);
      case YAML_ALIAS_EVENT:
        return on_alias(view(event.data.alias.anchor));
      case YAML_SEQUENCE_START_EVENT:
        return open({Kind::list, line}, view(event.data.sequence_start.anchor),
                    view(event.data.sequence_start.tag));
      case YAML_MAPPING_START_EVENT:
        return open({Kind::map, line}, view(event.data.mapping_start.anchor),
                    view(event.data.mapping_start.tag));
      case YAML_SEQUENCE_END_EVENT:
      case YAML_MAPPING_END_EVENT:
        return close();
      default:
        return "";
    }
  }

  Tree finish() && {
    if (!done_.empty()) tree_.root_ = done_.front();
    return std::move(tree_);
  }

 private:
  struct Open {
    Node node;
    std::string anchor;
    size_t first_child;  // in `done_`
    uint64_t weight_before;
  };

  struct Anchored {
    Node node;
    uint64_t weight;
  };

  std::string_view on_scalar(const yaml_event_t& event, uint32_t line) {
    const auto& scalar = event.data.scalar;
    const std::string_view text = text_of({scalar.value, scalar.length});
    // "md5_password: !secret" would otherwise be read as no password.
    if (scalar.tag != nullptr && (text.empty() || std::ranges::count(kTypeTags, view(scalar.tag)) == 0))
      return "a value that starts with ! needs quotes";
    const bool null = scalar.plain_implicit && std::ranges::count(kNulls, text) != 0;
    const Node node{null ? Kind::null : Kind::scalar, line, static_cast<uint32_t>(tree_.text_.size()),
                    static_cast<uint32_t>(text.size())};
    tree_.text_ += text;
    return add(node, view(scalar.anchor), weight_, kNodeWeight + text.size());
  }

  std::string_view on_alias(std::string_view name) {
    const auto found = anchors_.find(name);
    if (found == anchors_.end()) return "no earlier anchor has this name";
    return add(found->second.node, "", weight_, found->second.weight);
  }

  std::string_view open(Node node, std::string_view anchor, std::string_view tag) {
    // "match: !not {...}" would otherwise match the opposite of what is meant.
    if (!tag.empty() && tag != (node.kind == Kind::map ? YAML_MAP_TAG : YAML_SEQ_TAG))
      return "a tag, which starts with !, has no meaning here";
    open_.push_back({node, std::string(anchor), done_.size(), weight_});
    return open_.size() > kMaxDepth ? "nested too deeply" : "";
  }

  std::string_view close() {
    auto [node, anchor, first_child, weight_before] = std::move(open_.back());
    open_.pop_back();
    if (node.kind == Kind::map) {
      if (const auto wrong = resolve_merges(first_child); !wrong.empty()) return wrong;
    }
    node.first = static_cast<uint32_t>(tree_.children_.size());
    node.size = static_cast<uint32_t>(done_.size() - first_child);
    tree_.children_.insert(tree_.children_.end(), done_.end() - node.size, done_.end());
    done_.resize(first_child);
    return add(node, anchor, weight_before, node.kind == Kind::map ? kMapWeight : kNodeWeight);
  }

  std::string_view add(Node node, std::string_view anchor, uint64_t weight_before, uint64_t own_weight) {
    const bool is_key = !open_.empty() && open_.back().node.kind == Kind::map &&
                        (done_.size() - open_.back().first_child) % 2 == 0;
    if (is_key && node.kind != Kind::scalar) return "a key must be a word";
    done_.push_back(node);
    weight_ += own_weight;
    if (!anchor.empty()) anchors_[std::string(anchor)] = {node, weight_ - weight_before};
    return weight_ > kMaxDocumentSize.weight ? "the document is too large; apply it in parts" : "";
  }

  // Of the map whose keys and values are `done_` from `first` on.
  std::string_view resolve_merges(size_t first) {
    for (size_t i = first; i < done_.size(); i += 2) {
      if (tree_.text(done_[i]) != "<<") continue;
      const Node value = done_[i + 1];
      const auto at = done_.begin() + static_cast<ptrdiff_t>(i);
      done_.erase(at, at + 2);
      for (const Node& source : value.kind == Kind::list ? tree_.children(value) : std::span(&value, 1)) {
        if (source.kind != Kind::map) return "<< takes a mapping, or a list of them";
        if (source.size + done_.size() - first > 4 * kMaxMergedKeys) return "too many keys to merge";
        merge(tree_.children(source), first);
      }
      break;
    }
    return "";
  }

  // A key that `source` itself has twice stays so, and is refused as in any other mapping.
  void merge(std::span<const Node> source, size_t first) {
    const size_t end = done_.size();
    for (size_t from = 0; from < source.size(); from += 2) {
      size_t i = first;
      while (i < end && tree_.key(done_[i]) != tree_.key(source[from])) i += 2;
      if (i == end) done_.insert(done_.end(), {source[from], source[from + 1]});
    }
  }

  Tree tree_;
  std::vector<Open> open_;
  std::vector<Node> done_;  // the children of the open nodes so far
  std::map<std::string, Anchored, std::less<>> anchors_;
  uint64_t weight_ = 0;
};

Result<Tree, Problem> Tree::parse(std::string_view text) {
  const bool may_have_surrogates = std::min(text.find("\\ud"), text.find("\\uD")) != std::string_view::npos;
  std::string joined;
  if (may_have_surrogates && nlohmann::json::accept(text))
    text = joined = with_surrogates_joined(text.substr(0, text.find('\0')));
  Events events(text);
  Builder builder;
  while (const yaml_event_t* event = events.next()) {
    if (event->type == YAML_STREAM_END_EVENT) return std::move(builder).finish();
    if (const auto wrong = builder.on_event(*event); !wrong.empty())
      return Problem{"", std::string(wrong), line_at(event->start_mark)};
  }
  return events.problem();
}

uint32_t Tree::line_of(std::string_view path) const {
  Node node = root_;
  uint32_t line = 0;
  for (size_t start = 0; (start = path.find_first_not_of(".[]", start)) != std::string_view::npos;) {
    const std::string_view step = path.substr(start, path.find_first_of(".[]", start) - start);
    start += step.size();
    if (node.kind != Kind::list && node.kind != Kind::map) break;
    const auto within = children(node);
    size_t i = 0;
    if (node.kind == Kind::list) {
      i = parse_number(step, within.size()).value_or(within.size());
    } else {
      while (i < within.size() && key(within[i]) != step) i += 2;
    }
    if (i == within.size()) break;
    line = within[i].line;
    node = within[node.kind == Kind::list ? i : i + 1];
  }
  return line;
}

}  // namespace perch::config
