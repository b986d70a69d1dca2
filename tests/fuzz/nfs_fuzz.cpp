// Runs a sequence of RPC records through the NFS and MOUNT programs on a real tree.

#include <fuzzer/FuzzedDataProvider.h>
#include <sys/stat.h>

#include "gateway/nfs/service.h"
#include "gateway/nfs/xdr.h"
#include "support/local_file_tree.h"
#include "volume/file/export_rules.h"

namespace fhv::file {
namespace {

enum class Field : std::uint8_t { end, handle, small_word, name, raw_bytes, kMaxValue = raw_bytes };

// A fuzzer cannot guess a handle's tag, so the record is assembled from fields, of which raw bytes are one kind.
Bytes generate_record(FuzzedDataProvider& input, const FileHandleCodec& handles) {
  std::string record;
  if (const auto procedure = input.ConsumeIntegralInRange<unsigned>(0, 31); procedure < 30) {
    const unsigned program = procedure < 23 ? 100003 : 100005;
    append_words(record, {1, CALL, RPC_MSG_VERSION, program, 3, procedure % 23, AUTH_SYS, 20, 0, 0, 0, 0, 0, 0, 0});
  }
  for (auto field = input.ConsumeEnum<Field>(); field != Field::end; field = input.ConsumeEnum<Field>()) {
    if (field == Field::handle) {
      const std::string handle =
          handles.encode_handle({LocalFileTree::kVolume, input.ConsumeIntegralInRange<InodeNumber>(1, 8)});
      append_xdr(record, xdr_nfs_fh3, make_opaque<nfs_fh3>(handle));
    } else if (field == Field::name) {
      const std::string name = input.PickValueInArray({"file", "directory", "link", "new", "..", "/tree/directory"});
      append_xdr(record, xdr_name3, make_opaque<name3>(name));
    } else if (field == Field::small_word) {
      for (int count = input.ConsumeIntegralInRange(0, 7); count > 0; --count) append_words(record, {0});
      append_words(record, {input.PickValueInArray({0U, 1U, 2U, 3U, 7U, 200U, 5000U, ~0U})});
    } else {
      record += input.ConsumeRandomLengthString();
    }
  }
  return Bytes::copy_from(record);
}

void populate_tree(LocalFileTree& tree) {
  FHV_CHECK(tree.execute({}, Create{{kRootInode, "file"}, S_IFREG | 0666}));
  FHV_CHECK(tree.execute({}, Create{{kRootInode, "directory"}, S_IFDIR | 0777}));
  FHV_CHECK(tree.execute({}, Create{{kRootInode, "link"}, S_IFLNK, 0, "file"}));
}

}  // namespace
}  // namespace fhv::file

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fhv::file;
  FuzzedDataProvider input(data, size);
  LocalFileTree tree;
  populate_tree(tree);
  ExportList exports(tree, []() -> fhv::Task<fhv::Result<std::vector<fhv::Configuration>>> {
    co_return std::vector<fhv::Configuration>();
  });
  const NfsService service{tree, FileHandleCodec("secret"), exports};
  NfsPeer peer{*parse_export_address("127.0.0.1")};
  while (input.remaining_bytes() > 0) {
    const auto reply =
        tree.scheduler.run_task(execute_rpc_call(service, peer, generate_record(input, service.handles)));
    FHV_CHECK(!reply || fhv::get_total_size(*reply) % 4 == 0);
  }
  tree.check_consistency();
  return 0;
}
