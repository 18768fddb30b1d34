#include "cli/access/node_file.h"

#include <map>
#include <regex>

#include "cli/failure.h"

namespace perch::cli {
namespace {

// The file's own address too, if it is that controller's.
std::vector<YAML::Node> addresses_of(const security::Identity& controller, const YAML::Node& file) {
  std::vector<YAML::Node> found;
  const auto look_at = [&](const YAML::Node& node) {
    if (!node.IsMap() || !node["address"]) return;
    if (node["name"].as<std::string>("") == controller.name ||
        node["address"].Scalar() == to_string(controller.address))
      found.push_back(node["address"]);
  };
  look_at(file);
  for (const YAML::Node& listed : file["controllers"]) look_at(listed);
  return found;
}

}  // namespace

NodeFile::NodeFile(const std::filesystem::path& file, std::string text) : text_(std::move(text)) {
  try {
    values_ = security::load_yaml_document(text_);
  } catch (const YAML::Exception& problem) {
    give_up(Cause::bad_input, "{}:{}: {}", file.string(), std::max(problem.mark.line, 0) + 1, problem.msg);
  }
  if (!values_.IsMap() || !values_["controllers"].IsSequence())
    give_up(Cause::bad_input, "{} has no list of controllers", file.string());
}

void NodeFile::move_controller(const security::Identity& old, Ipv4Address address) {
  std::map<size_t, size_t, std::greater<>> lengths;  // by offset, so that no change shifts the next
  for (YAML::Node& value : addresses_of(old, values_)) {
    lengths.emplace(text_.find(value.Scalar(), security::offset_of(value.Mark(), text_)),
                    value.Scalar().size());
    value = to_string(address);
  }
  lengths.erase(std::string::npos);
  for (const auto& [offset, length] : lengths) text_.replace(offset, length, to_string(address));
}

void NodeFile::set(const std::string& key, const std::string& yaml) {
  values_[key] = YAML::Load(yaml);
  const std::regex line("^" + key + R"(:[^#\r\n]*[^#\s])", std::regex::multiline);
  const std::string entry = key + ": " + yaml;
  const std::string end = text_.find("\r\n") == std::string::npos ? "\n" : "\r\n";
  if (std::regex_search(text_, line)) {
    text_ = std::regex_replace(text_, line, entry);
  } else {
    text_ += (text_.ends_with('\n') ? "" : end) + entry + end;
  }
}

std::optional<std::string> NodeFile::edited() const {
  try {
    if (YAML::Dump(security::load_yaml_document(text_)) != YAML::Dump(values_)) return std::nullopt;
    return text_;
  } catch (const YAML::Exception&) {
    return std::nullopt;
  }
}

std::string NodeFile::printed() const { return YAML::Dump(values_) + "\n"; }

}  // namespace perch::cli
