#include "security/yaml_document.h"

#include <algorithm>
#include <sstream>
#include <utility>

#include <yaml-cpp/eventhandler.h>

namespace perch::security {
namespace {

using YAML::anchor_t;
using YAML::Mark;
using Style = YAML::EmitterStyle::value;

class Screen : public YAML::EventHandler {
 public:
  explicit Screen(std::string_view text) : text_(text) {}

  // At a stray comma the parser finds empty documents for ever.
  void OnDocumentStart(const Mark& mark) override {
    is_first_ = document_at_ < 0;
    if (std::exchange(document_at_, mark.pos) == mark.pos) throw RefusedYaml(mark, "is not well-formed YAML");
  }
  void OnScalar(const Mark& mark, const std::string& tag, anchor_t, const std::string&) override {
    check(mark, tag, {"str", "int", "float", "bool"});
  }
  void OnSequenceStart(const Mark& mark, const std::string& tag, anchor_t, Style) override {
    check(mark, tag, {"seq"});
  }
  void OnMapStart(const Mark& mark, const std::string& tag, anchor_t, Style) override {
    check(mark, tag, {"map"});
  }
  void OnNull(const Mark&, anchor_t) override {}
  void OnAlias(const Mark&, anchor_t) override {}
  void OnSequenceEnd() override {}
  void OnMapEnd() override {}
  void OnDocumentEnd() override {}

 private:
  void check(const Mark& mark, const std::string& tag, std::initializer_list<std::string> types) const {
    if (!is_first_) throw RefusedYaml(mark, "only one document is allowed");
    // Text in quotes gets the tag of a lone "!" too.
    if (tag == "?" || (tag == "!" && !text_.substr(offset_of(mark, text_)).starts_with('!'))) return;
    if (std::ranges::none_of(types, [&](const auto& type) { return tag == "tag:yaml.org,2002:" + type; }))
      throw RefusedYaml(mark, "a value that starts with ! needs quotes");
  }

  std::string_view text_;
  int document_at_ = -1;
  bool is_first_ = true;
};

}  // namespace

YAML::Node load_yaml_document(const std::string& text) {
  std::istringstream in(text);
  YAML::Parser parser(in);
  for (Screen screen(text); parser.HandleNextDocument(screen);) {
  }
  return YAML::Load(text);
}

size_t offset_of(const YAML::Mark& mark, std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  const size_t uncounted = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  return std::min(uncounted + static_cast<size_t>(mark.pos), text.size());
}

}  // namespace perch::security
