"""The part of CSI 1.x that the driver uses, as protocol buffer classes that need no code generator.

A field is `name:number:type`. The prefix `*` makes it repeated, and an enumeration is an `int32`. Protocol buffers skip
the fields that are not listed, such as secrets.
"""

import enum
from typing import Any

import grpc  # type: ignore[import]
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory  # type: ignore[import]

Message = Any
Reply = dict[str, Any]  # The fields of a response, with dictionaries for its nested messages.
StatusCode: Any = grpc.StatusCode

PACKAGE = "csi.v1"

TYPES = {
    "Empty": "",
    "Entry": "key:1:string value:2:string",  # A map has the encoding of a repeated Entry.
    "Type": "type:1:int32",
    "PluginCapability": "service:1:Type volume_expansion:2:Type",
    "RpcCapability": "rpc:1:Type",
    "Range": "required_bytes:1:int64 limit_bytes:2:int64",
    "Mount": "fs_type:1:string mount_flags:2:*string",
    "AccessMode": "mode:1:int32",
    "Capability": "block:1:Empty mount:2:Mount access_mode:3:AccessMode",
    "SourceId": "id:1:string",
    "Source": "snapshot:1:SourceId volume:2:SourceId",
    "Volume": "capacity_bytes:1:int64 volume_id:2:string content_source:4:Source",
    "Confirmation": "volume_capabilities:2:*Capability",
    "Timestamp": "seconds:1:int64 nanos:2:int32",
    "Snapshot": "size_bytes:1:int64 snapshot_id:2:string source_volume_id:3:string creation_time:4:Timestamp "
                "ready_to_use:5:bool",
    "Usage": "available:1:int64 total:2:int64 used:3:int64 unit:4:int32",
}

# By service and method: the fields of the request and of the response. `!` marks a field that a request must have.
METHODS = {
    "Identity": {
        "GetPluginInfo": ("", "name:1:string vendor_version:2:string"),
        "GetPluginCapabilities": ("", "capabilities:1:*PluginCapability"),
        "Probe": ("", ""),
    },
    "Controller": {
        "ControllerGetCapabilities": ("", "capabilities:1:*RpcCapability"),
        "CreateVolume": ("!name:1:string capacity_range:2:Range !volume_capabilities:3:*Capability "
                         "parameters:4:*Entry volume_content_source:6:Source", "volume:1:Volume"),
        "DeleteVolume": ("!volume_id:1:string", ""),
        "ControllerPublishVolume": ("!volume_id:1:string !node_id:2:string !volume_capability:3:Capability",
                                    "publish_context:1:*Entry"),
        "ControllerUnpublishVolume": ("!volume_id:1:string node_id:2:string", ""),
        "ValidateVolumeCapabilities": ("!volume_id:1:string !volume_capabilities:3:*Capability",
                                       "confirmed:1:Confirmation message:2:string"),
        "CreateSnapshot": ("!source_volume_id:1:string !name:2:string", "snapshot:1:Snapshot"),
        "DeleteSnapshot": ("!snapshot_id:1:string", ""),
        "ControllerExpandVolume": ("!volume_id:1:string !capacity_range:2:Range",
                                   "capacity_bytes:1:int64 node_expansion_required:2:bool"),
    },
    "Node": {
        "NodeGetCapabilities": ("", "capabilities:1:*RpcCapability"),
        "NodeGetInfo": ("", "node_id:1:string"),
        "NodeStageVolume": ("!volume_id:1:string publish_context:2:*Entry !staging_target_path:3:string "
                            "!volume_capability:4:Capability", ""),
        "NodeUnstageVolume": ("!volume_id:1:string !staging_target_path:2:string", ""),
        "NodePublishVolume": ("!volume_id:1:string publish_context:2:*Entry staging_target_path:3:string "
                              "!target_path:4:string !volume_capability:5:Capability readonly:6:bool", ""),
        "NodeUnpublishVolume": ("!volume_id:1:string !target_path:2:string", ""),
        "NodeGetVolumeStats": ("!volume_id:1:string !volume_path:2:string", "usage:1:*Usage"),
        "NodeExpandVolume": ("!volume_id:1:string !volume_path:2:string capacity_range:3:Range "
                             "staging_target_path:4:string", "capacity_bytes:1:int64"),
    },
}


class AccessMode(enum.IntEnum):
    SINGLE_NODE_WRITER = 1
    SINGLE_NODE_READER_ONLY = 2
    MULTI_NODE_READER_ONLY = 3
    MULTI_NODE_SINGLE_WRITER = 4
    MULTI_NODE_MULTI_WRITER = 5
    SINGLE_NODE_SINGLE_WRITER = 6
    SINGLE_NODE_MULTI_WRITER = 7


class CsiError(Exception):
    """Fails a call with the gRPC status `code`."""

    def __init__(self, code: Any, message: str) -> None:
        super().__init__(message)
        self.code = code


def build_message_classes() -> dict[str, Any]:
    definitions = dict(TYPES)
    for methods in METHODS.values():
        for method, (request_fields, response_fields) in methods.items():
            definitions |= {f"{method}Request": request_fields, f"{method}Response": response_fields}
    field_class = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(name="csi.proto", package=PACKAGE, syntax="proto3")
    for message_name, fields in definitions.items():
        message = file.message_type.add(name=message_name)
        for text in fields.split():
            name, number, type_text = text.lstrip("!").split(":")
            type_name = type_text.lstrip("*")
            label = field_class.LABEL_REPEATED if type_text.startswith("*") else field_class.LABEL_OPTIONAL
            field = message.field.add(name=name, number=int(number), label=label)
            field.type = field_class.Type.Value("TYPE_MESSAGE" if type_name in TYPES else f"TYPE_{type_name.upper()}")
            if type_name in TYPES:
                field.type_name = f".{PACKAGE}.{type_name}"
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    factory = message_factory.MessageFactory(pool)
    return {name: factory.GetPrototype(pool.FindMessageTypeByName(f"{PACKAGE}.{name}")) for name in definitions}


MESSAGE_CLASSES = build_message_classes()


def check_required_fields(service: str, method: str, request: Message) -> None:
    present_names = {field.name for field, _ in request.ListFields()}
    for text in METHODS[service][method][0].split():
        name = text.lstrip("!").split(":")[0]
        if text.startswith("!") and name not in present_names:
            raise CsiError(StatusCode.INVALID_ARGUMENT, f"{method} requires {name}")


def parse_map(entries: list[Message]) -> dict[str, str]:
    return {entry.key: entry.value for entry in entries}


def format_capabilities(*types: int) -> Reply:
    return {"capabilities": [{"rpc": {"type": rpc_type}} for rpc_type in types]}
