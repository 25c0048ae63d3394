"""Explicit SIMD vectors for Numba kernels, in portable LLVM IR.

LLVM's auto-vectoriser adds alias checks and remainder loops that cost more than a loop over a few
dozen values, and it keeps no accumulator in registers across an outer loop. A vector wider than the
CPU's registers is split over several. A negative index does not wrap around.

The operators are `+`, `-`, `*`, and for integers `>>`, `&`, `max`, `>` and `>=`.
Integers are signed and wrap around. The right operand may be a scalar.
"""

import operator
from collections.abc import Callable, Sequence
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

Vector = Any
_INT16, _INT32 = ir.IntType(16), ir.IntType(32)
_AVX2_LANE_COUNT, _VNNI_LANE_COUNT = 8, 16
_FLOAT_FLAGS = ("contract",)


class _VectorType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any, lane_count: int) -> None:
        self.dtype, self.lane_count = dtype, lane_count
        super().__init__(f"vector({dtype} x {lane_count})")


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, kind: _VectorType) -> None:
        element = manager.lookup(kind.dtype).get_value_type()
        super().__init__(manager, kind, ir.VectorType(element, kind.lane_count))


def _get_pointer(
    context: Any, builder: Any, signature: Any, arguments: Any, kind: Any, checked_count: int
) -> Any:
    """Return a `kind` pointer to the element that the first two arguments, array and index, name.

    Under NUMBA_BOUNDSCHECK, `checked_count` elements from there must be within the last axis.
    """
    (array_type, index_type), (array, index) = signature.args[:2], arguments[:2]
    is_tuple = isinstance(index_type, types.BaseTuple)
    values = cgutils.unpack_tuple(builder, index) if is_tuple else [index]
    indices = [
        context.cast(builder, value, value_type, types.intp)
        for value, value_type in zip(values, index_type if is_tuple else [index_type], strict=True)
    ]
    structure = context.make_array(array_type)(context, builder, array)
    is_checked = bool(checked_count and context.enable_boundscheck)
    last_indices = [*indices[:-1], builder.add(indices[-1], indices[-1].type(checked_count - 1))]
    for item in (last_indices, indices):
        pointer = cgutils.get_item_pointer(
            context, builder, array_type, structure, item, boundscheck=is_checked
        )
    return builder.bitcast(pointer, kind.as_pointer())


def _broadcast(context: Any, builder: Any, value: Any, source: Any, target: _VectorType) -> Any:
    if source == target:
        return value
    undefined = context.get_value_type(target)(ir.Undefined)
    scalar = context.cast(builder, value, source, target.dtype)
    first = builder.insert_element(undefined, scalar, _INT32(0))
    return builder.shuffle_vector(first, undefined, ir.VectorType(_INT32, target.lane_count)(None))


def _call_llvm(builder: Any, name: str, result: Any, arguments: list[Any], **options: Any) -> Any:
    function_type = ir.FunctionType(result, [argument.type for argument in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, arguments, **options)


def _get_suffix(vector: Any) -> str:
    return f"v{vector.type.count}{vector.type.element.intrinsic_name}"


@intrinsic(prefer_literal=True)
def load_vector(_: Any, array: Any, index: Any, lane_count: Any) -> Any:
    """Load a constant `lane_count` of consecutive elements of a C-contiguous `array`."""
    if array.layout != "C" or not isinstance(lane_count, types.IntegerLiteral):
        return None

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        kind = context.get_value_type(signature.return_type)
        pointer = _get_pointer(context, builder, signature, arguments, kind, kind.count)
        return builder.load(pointer, align=1)

    return _VectorType(array.dtype, lane_count.literal_value)(array, index, lane_count), generate


@intrinsic
def store_vector(_: Any, array: Any, index: Any, vector: Any) -> Any:
    if array.layout != "C" or array.dtype != vector.dtype:
        return None

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        kind = arguments[2].type
        pointer = _get_pointer(context, builder, signature, arguments, kind, kind.count)
        builder.store(arguments[2], pointer, align=1)

    return types.none(array, index, vector), generate


@intrinsic
def prefetch_element(_: Any, array: Any, index: Any) -> Any:
    """Start to read the element's cache line. `index` may be out of bounds."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = _get_pointer(context, builder, signature, arguments, ir.IntType(8), 0)
        read, all_levels, data = _INT32(0), _INT32(3), _INT32(1)
        _call_llvm(builder, "llvm.prefetch.p0", ir.VoidType(), [pointer, read, all_levels, data])

    return types.none(array, index), generate


@intrinsic(prefer_literal=True)
def fill_vector(_: Any, value: Any, lane_count: Any) -> Any:
    """Return a constant `lane_count` of copies of `value`."""
    if not isinstance(lane_count, types.IntegerLiteral):
        return None

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _broadcast(context, builder, arguments[0], value, signature.return_type)

    kind = _VectorType(types.unliteral(value), lane_count.literal_value)
    return kind(value, lane_count), generate


@intrinsic
def convert_lanes(_: Any, vector: Any, number_class: Any) -> Any:
    """Convert to a type such as np.int32, as C does. A float cannot be narrowed to a float."""
    source, target = vector.dtype, number_class.instance_type

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        if isinstance(target, types.Float):
            convert = builder.fpext if isinstance(source, types.Float) else builder.sitofp
        elif isinstance(source, types.Float):
            convert = builder.fptosi
        else:
            convert = builder.sext if target.bitwidth > source.bitwidth else builder.trunc
        kind = context.get_value_type(signature.return_type)
        return arguments[0] if target == source else convert(arguments[0], kind)

    return _VectorType(target, vector.lane_count)(vector, number_class), generate


@intrinsic
def sum_lanes(_: Any, vector: Any) -> Any:
    """Return the sum of a float vector's lanes, in any order."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        name, zero = f"llvm.vector.reduce.fadd.{_get_suffix(arguments[0])}", -0.0
        kind = arguments[0].type.element
        return _call_llvm(builder, name, kind, [kind(zero), arguments[0]], fastmath=("reassoc",))

    return vector.dtype(vector), generate


@intrinsic
def sum_each_vector(_: Any, vectors: Any) -> Any:
    """Return `sum_lanes` of each of a tuple of float vectors, which has one for each lane."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        parts, lanes = cgutils.unpack_tuple(builder, arguments[0]), range(2 * vectors.count)
        while half := len(parts) // 2:
            halves = [[lane for lane in lanes if lane & half == bit] for bit in (0, half)]
            parts = [
                builder.fadd(*[_take_lanes(builder, *pair, indices) for indices in halves])
                for pair in zip(parts[::2], parts[1::2], strict=True)
            ]
        return parts[0]

    return vectors.dtype(vectors), generate


@intrinsic
def add_nibble_products(_: Any, totals: Any, words: Any, low: Any, high: Any) -> Any:
    """To each int32 lane of `totals`, add the inner products of the four low and of the four high
    nibbles of that lane of `words`, unsigned, with the signed bytes of the int32 `low` and `high`.

    Lanes come in multiples of 16.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        multipliers = [_broadcast(context, builder, value, low, totals) for value in arguments[2:]]
        features = context.codegen().magic_tuple()[2].split(",")
        emit, lane_count = _emit_portable, totals.lane_count
        if "+avx512vnni" in features:
            emit, lane_count = _emit_vnni, _VNNI_LANE_COUNT
        elif "+avx2" in features:
            emit, lane_count = _emit_avx2, _AVX2_LANE_COUNT
        return _emit_in_parts(builder, emit, lane_count, *arguments[:2], *multipliers)

    return totals(totals, words, low, high), generate


def _emit_in_parts(builder: Any, emit: Callable[..., Any], lane_count: int, *vectors: Any) -> Any:
    """Call `emit` on each `lane_count` lanes of `vectors`, and join its results."""
    if (count := vectors[0].type.count) == lane_count:
        return emit(builder, *vectors)
    halves = [
        _emit_in_parts(
            builder, emit, lane_count, *[_take_lanes(builder, x, x, half) for x in vectors]
        )
        for half in (range(count // 2), range(count // 2, count))
    ]
    return _take_lanes(builder, halves[0], halves[1], range(count))


def _split_nibbles(builder: Any, words: Any) -> list[Any]:
    shifted = builder.lshr(words, words.type(4))
    return [builder.and_(value, words.type(0x0F0F0F0F)) for value in (words, shifted)]


def _emit_avx2(builder: Any, totals: Any, words: Any, *multipliers: Any) -> Any:
    """Four products of a nibble and a byte fit an int16, so nothing saturates."""
    shorts = ir.VectorType(_INT16, 2 * _AVX2_LANE_COUNT)
    octets, sums = ir.VectorType(ir.IntType(8), 2 * shorts.count), shorts(None)
    for pair in zip(_split_nibbles(builder, words), multipliers, strict=True):
        operands = [builder.bitcast(value, octets) for value in pair]
        sums = builder.add(sums, _call_llvm(builder, "llvm.x86.avx2.pmadd.ub.sw", shorts, operands))
    sums = _call_llvm(builder, "llvm.x86.avx2.pmadd.wd", totals.type, [sums, shorts(1)])
    return builder.add(totals, sums)


def _emit_vnni(builder: Any, totals: Any, words: Any, *multipliers: Any) -> Any:
    for pair in zip(_split_nibbles(builder, words), multipliers, strict=True):
        totals = _call_llvm(builder, "llvm.x86.avx512.vpdpbusd.512", totals.type, [totals, *pair])
    return totals


def _emit_portable(builder: Any, totals: Any, words: Any, *multipliers: Any) -> Any:
    for pair in zip(_split_nibbles(builder, words), multipliers, strict=True):
        totals = _emit_byte_products(builder, totals, *pair)
    return totals


def _emit_byte_products(builder: Any, totals: Any, unsigned: Any, signed: Any) -> Any:
    """Multiply the even and then the odd bytes as pairs of int16, for which most CPUs have one
    instruction."""
    count = 2 * totals.type.count
    shorts, integers = ir.VectorType(_INT16, count), ir.VectorType(_INT32, count)
    for shift in (8, 0):
        left, right = (
            builder.shl(builder.bitcast(v, shorts), shorts(shift)) for v in (unsigned, signed)
        )
        left, right = builder.lshr(left, shorts(8)), builder.ashr(right, shorts(8))
        products = builder.mul(builder.sext(left, integers), builder.sext(right, integers))
        even, odd = (_take_lanes(builder, products, products, range(i, count, 2)) for i in (0, 1))
        totals = builder.add(totals, builder.add(even, odd))
    return totals


def _take_lanes(builder: Any, first: Any, second: Any, indices: Sequence[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(_INT32, len(indices))(list(indices)))


@intrinsic
def select_lanes(_: Any, mask: Any, if_true: Any, if_false: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        other = _broadcast(context, builder, arguments[2], if_false, if_true)
        return builder.select(arguments[0], arguments[1], other)

    return if_true(mask, if_true, if_false), generate


@intrinsic
def pack_mask(_: Any, mask: Any) -> Any:
    """Return a comparison of 64 lanes as an int64, with lane 0 in the least significant bit."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(arguments[0], ir.IntType(64))

    return types.int64(mask), generate


@intrinsic
def keep_loops_compact(_: Any) -> Any:
    """Stop LLVM from unrolling or vectorising the calling function's loops.

    For a few iterations, the expanded code costs more in branches and instruction cache misses than
    it saves. A function that inlines this one's caller must call it too.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.function.attributes.add("optsize")

    return types.none(), generate


@intrinsic
def count_bits(_: Any, mask: Any) -> Any:
    return mask(mask), lambda context, builder, signature, arguments: builder.ctpop(arguments[0])


def _define_operator(
    function: Callable[..., Any], emit: Callable[..., Any], *, is_comparison: bool = False
) -> None:
    """`emit` takes the builder and two vectors of one type."""

    def infer_type(left: Any, right: Any) -> Any:
        if isinstance(left, _VectorType) and (left == right or isinstance(right, types.Number)):
            return _VectorType(types.boolean, left.lane_count) if is_comparison else left
        return None

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        left, right = signature.args
        return emit(builder, arguments[0], _broadcast(context, builder, arguments[1], right, left))

    type_callable(function)(lambda _: infer_type)
    lower_builtin(function, _VectorType, types.Any)(generate)


def _emit_arithmetic(name: str) -> Callable[..., Any]:
    def emit(builder: Any, left: Any, right: Any) -> Any:
        if isinstance(left.type.element, ir.IntType):
            return getattr(builder, name)(left, right)
        return getattr(builder, f"f{name}")(left, right, flags=_FLOAT_FLAGS)

    return emit


def _emit_maximum(builder: Any, left: Any, right: Any) -> Any:
    return builder.select(builder.icmp_signed(">", left, right), left, right)


for _function, _name in (
    (operator.add, "add"), (operator.iadd, "add"), (operator.sub, "sub"), (operator.isub, "sub"),
    (operator.mul, "mul"), (operator.rshift, "ashr"), (operator.and_, "and_"),
):  # fmt: skip
    _define_operator(_function, _emit_arithmetic(_name))
_define_operator(max, _emit_maximum)
_define_operator(operator.gt, lambda b, *pair: b.icmp_signed(">", *pair), is_comparison=True)
_define_operator(operator.ge, lambda b, *pair: b.icmp_signed(">=", *pair), is_comparison=True)


@intrinsic
def take_magnitudes(_: Any, vector: Any) -> Any:
    """Return the absolute values of an integer vector."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _emit_maximum(
            builder, arguments[0], builder.sub(arguments[0].type(None), *arguments)
        )

    return vector(vector), generate
