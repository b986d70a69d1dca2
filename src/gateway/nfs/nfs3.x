/*
 * The XDR types of ONC RPC (RFC 5531) and of NFS version 3 and its MOUNT protocol (RFC 1813), for rpcgen.
 *
 * The wire format is the RFCs', but the declarations differ in ways that suit a server:
 * - Procedures with the same arguments or results share a type.
 * - A result type holds only the success arm. The status precedes it, and is encoded separately.
 * - Names are opaque rather than string, which has the same encoding and keeps NUL bytes visible.
 * - READ and WRITE data, and directory entries, follow their header and are not part of it.
 * - Every variable length has a bound.
 */

typedef opaque authentication_body<400>;
struct authentication {
  unsigned flavor;
  authentication_body body;
};

struct system_credential {
  unsigned stamp;
  opaque machine_name<255>;
  unsigned uid;
  unsigned gid;
  unsigned groups<16>;
};

struct call_header {
  unsigned xid;
  unsigned message_type;
  unsigned rpc_version;
  unsigned program_number;
  unsigned program_version;
  unsigned procedure;
  authentication credential;
  authentication verifier;
};

enum nfsstat3 {
  NFS3_OK = 0,
  NFS3ERR_PERM = 1,
  NFS3ERR_NOENT = 2,
  NFS3ERR_IO = 5,
  NFS3ERR_ACCES = 13,
  NFS3ERR_EXIST = 17,
  NFS3ERR_XDEV = 18,
  NFS3ERR_NOTDIR = 20,
  NFS3ERR_ISDIR = 21,
  NFS3ERR_INVAL = 22,
  NFS3ERR_FBIG = 27,
  NFS3ERR_NOSPC = 28,
  NFS3ERR_ROFS = 30,
  NFS3ERR_MLINK = 31,
  NFS3ERR_NAMETOOLONG = 63,
  NFS3ERR_NOTEMPTY = 66,
  NFS3ERR_DQUOT = 69,
  NFS3ERR_STALE = 70,
  NFS3ERR_BADHANDLE = 10001,
  NFS3ERR_NOT_SYNC = 10002,
  NFS3ERR_TOOSMALL = 10005,
  NFS3ERR_BADTYPE = 10007,
  NFS3ERR_JUKEBOX = 10008
};

enum ftype3 { NF3REG = 1, NF3DIR = 2, NF3BLK = 3, NF3CHR = 4, NF3LNK = 5, NF3SOCK = 6, NF3FIFO = 7 };

struct nfs_fh3 {
  opaque bytes<64>;
};

/* A file name or a path. The bound is above the tree's limits, so that those give NFS3ERR_NAMETOOLONG. */
struct name3 {
  opaque bytes<8192>;
};

struct nfstime3 {
  unsigned seconds;
  unsigned nseconds;
};

struct specdata3 {
  unsigned major_number;
  unsigned minor_number;
};

struct fattr3 {
  ftype3 type;
  unsigned mode;
  unsigned nlink;
  unsigned uid;
  unsigned gid;
  unsigned hyper size;
  unsigned hyper used;
  specdata3 rdev;
  unsigned hyper fsid;
  unsigned hyper fileid;
  nfstime3 atime;
  nfstime3 mtime;
  nfstime3 ctime;
};

union post_op_attr switch (bool follows) {
  case TRUE: fattr3 attributes;
  case FALSE: void;
};

union post_op_fh3 switch (bool follows) {
  case TRUE: nfs_fh3 handle;
  case FALSE: void;
};

struct wcc_attr {
  unsigned hyper size;
  nfstime3 mtime;
  nfstime3 ctime;
};

union pre_op_attr switch (bool follows) {
  case TRUE: wcc_attr attributes;
  case FALSE: void;
};

struct wcc_data {
  pre_op_attr before;
  post_op_attr after;
};

enum time_how { DONT_CHANGE = 0, SET_TO_SERVER_TIME = 1, SET_TO_CLIENT_TIME = 2 };

union set_time3 switch (time_how how) {
  case SET_TO_CLIENT_TIME: nfstime3 time;
  case SET_TO_SERVER_TIME: void;
  case DONT_CHANGE: void;
};

/* An optional-data pointer has the encoding of the RFC's unions on a bool. */
struct sattr3 {
  unsigned *mode;
  unsigned *uid;
  unsigned *gid;
  unsigned hyper *size;
  set_time3 atime;
  set_time3 mtime;
};

struct diropargs3 {
  nfs_fh3 dir;
  name3 name;
};

struct SETATTR3args {
  nfs_fh3 object;
  sattr3 new_attributes;
  nfstime3 *guard;
};

struct LOOKUP3resok {
  nfs_fh3 object;
  post_op_attr obj_attributes;
  post_op_attr dir_attributes;
};

const ACCESS3_READ = 0x01;
const ACCESS3_LOOKUP = 0x02;
const ACCESS3_MODIFY = 0x04;
const ACCESS3_EXTEND = 0x08;
const ACCESS3_DELETE = 0x10;
const ACCESS3_EXECUTE = 0x20;

struct ACCESS3args {
  nfs_fh3 object;
  unsigned access;
};

struct ACCESS3resok {
  post_op_attr obj_attributes;
  unsigned access;
};

struct READLINK3resok {
  post_op_attr symlink_attributes;
  name3 data;
};

/* Also the arguments of COMMIT. */
struct READ3args {
  nfs_fh3 file;
  unsigned hyper offset;
  unsigned count;
};

struct READ3resok {
  post_op_attr file_attributes;
  unsigned count;
  bool eof;
  unsigned data_length;
};

enum stable_how { UNSTABLE = 0, DATA_SYNC = 1, FILE_SYNC = 2 };

struct WRITE3args {
  nfs_fh3 file;
  unsigned hyper offset;
  unsigned count;
  stable_how stable;
  unsigned data_length;
};

struct WRITE3resok {
  wcc_data file_wcc;
  unsigned count;
  stable_how committed;
  unsigned hyper verifier;
};

enum createmode3 { UNCHECKED = 0, GUARDED = 1, EXCLUSIVE = 2 };

union createhow3 switch (createmode3 mode) {
  case UNCHECKED:
  case GUARDED: sattr3 attributes;
  case EXCLUSIVE: unsigned hyper verifier;
};

struct CREATE3args {
  diropargs3 where;
  createhow3 how;
};

/* Also the result of MKDIR, SYMLINK and MKNOD. */
struct CREATE3resok {
  post_op_fh3 object;
  post_op_attr obj_attributes;
  wcc_data dir_wcc;
};

struct MKDIR3args {
  diropargs3 where;
  sattr3 attributes;
};

struct SYMLINK3args {
  diropargs3 where;
  sattr3 attributes;
  name3 data;
};

struct devicedata3 {
  sattr3 attributes;
  specdata3 spec;
};

/* The discriminant is an ftype3, but any value decodes, and C++ must not load one that is outside its enum. */
union mknoddata3 switch (unsigned type) {
  case NF3CHR:
  case NF3BLK: devicedata3 device;
  case NF3SOCK:
  case NF3FIFO: sattr3 attributes;
  default: void;
};

struct MKNOD3args {
  diropargs3 where;
  mknoddata3 what;
};

struct RENAME3args {
  diropargs3 from;
  diropargs3 to;
};

struct RENAME3resok {
  wcc_data fromdir_wcc;
  wcc_data todir_wcc;
};

struct LINK3args {
  nfs_fh3 file;
  diropargs3 link;
};

struct LINK3resok {
  post_op_attr file_attributes;
  wcc_data linkdir_wcc;
};

struct READDIR3args {
  nfs_fh3 dir;
  unsigned hyper cookie;
  unsigned hyper cookie_verifier;
  unsigned count;
};

struct READDIRPLUS3args {
  READDIR3args common; /* `count` is the RFC's dircount. */
  unsigned maxcount;
};

struct dirlist3_header {
  post_op_attr dir_attributes;
  unsigned hyper cookie_verifier;
};

struct entry3 {
  bool follows;
  unsigned hyper fileid;
  name3 name;
  unsigned hyper cookie;
};

/* Follows each entry3 of READDIRPLUS. */
struct entryplus3_suffix {
  post_op_attr name_attributes;
  post_op_fh3 name_handle;
};

struct dirlist3_trailer {
  bool entry_follows;
  bool eof;
};

struct FSSTAT3resok {
  post_op_attr obj_attributes;
  unsigned hyper tbytes;
  unsigned hyper fbytes;
  unsigned hyper abytes;
  unsigned hyper tfiles;
  unsigned hyper ffiles;
  unsigned hyper afiles;
  unsigned invarsec;
};

const FSF3_LINK = 0x01;
const FSF3_SYMLINK = 0x02;
const FSF3_HOMOGENEOUS = 0x08;
const FSF3_CANSETTIME = 0x10;

struct FSINFO3resok {
  post_op_attr obj_attributes;
  unsigned rtmax;
  unsigned rtpref;
  unsigned rtmult;
  unsigned wtmax;
  unsigned wtpref;
  unsigned wtmult;
  unsigned dtpref;
  unsigned hyper maxfilesize;
  nfstime3 time_delta;
  unsigned properties;
};

struct PATHCONF3resok {
  post_op_attr obj_attributes;
  unsigned linkmax;
  unsigned name_max;
  bool no_trunc;
  bool chown_restricted;
  bool case_insensitive;
  bool case_preserving;
};

struct COMMIT3resok {
  wcc_data file_wcc;
  unsigned hyper verifier;
};

struct mountres3_ok {
  nfs_fh3 handle;
  unsigned auth_flavors<1>;
};

/* The arguments of the portmapper, version 2, and of rpcbind, versions 3 and 4 (RFC 1833). */
struct port_mapping {
  unsigned program_number;
  unsigned program_version;
  unsigned protocol;
  unsigned port;
};

struct address_mapping {
  unsigned program_number;
  unsigned program_version;
  name3 network;
  name3 address;
  name3 owner;
};
