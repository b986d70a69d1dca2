#include "cli/local/text_file.h"

#include <fcntl.h>

#include <cerrno>
#include <fstream>
#include <sstream>

#include "io/descriptor.h"

namespace fhv {

std::string read_text_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

Status replace_text_file(const std::filesystem::path& path, const std::string& text) {
  const std::string temporary_path = path.string() + ".tmp";
  const UniqueDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (!file || write(file.get(), text.data(), text.size()) != std::ssize(text) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "write " + path.string());
  }
  return {};
}

}  // namespace fhv
