"""The training step, against the loss and the gradients of unmodified transformers and PEFT."""

import copy
import shutil
import types

import pytest
import torch
import transformers
from member_runs import TOKENS
from peft import LoraConfig, get_peft_model
from tiny_models import SIZES, create_model

from sparsemerge import SparsemergeError
from sparsemerge.training import attention, kernels, memory, models, precision
from sparsemerge.training.calibration import calibrate_coordinates
from sparsemerge.training.cross_entropy import sum_cross_entropy
from sparsemerge.training.examples import Example
from sparsemerge.training.hardware import choose_device
from sparsemerge.training.language_model import LanguageModelTrainer, ModelOptions, load_trainer, prepare_model
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.map_factors import decompress_levels
from sparsemerge.training.models import create_lora_config, list_blocks
from sparsemerge.training.settings import TrainerSettings

CPU = torch.device("cpu")
DEVICE = torch.device("cuda" if torch.cuda.is_available() else "cpu")
LENGTHS, PROMPT_LENGTHS = torch.tensor([[24], [9], [17], [24]]), torch.tensor([[0], [5], [1], [20]])
LABELS = TOKENS.masked_fill((torch.arange(24) >= LENGTHS) | (torch.arange(24) < PROMPT_LENGTHS), -100)
EXAMPLES = [Example(TOKENS[row, :length].tolist(), LABELS[row, :length].tolist()) for row, length in enumerate(LENGTHS)]


def create_llama(dtype=torch.float32, **options):
    torch.manual_seed(0)
    base_model = transformers.AutoModelForCausalLM.from_config(transformers.LlamaConfig(**SIZES), dtype=dtype)
    options = {"target_modules": "all-linear", "lora_alpha": 24, "init_lora_weights": False, **options}
    return get_peft_model(base_model, LoraConfig(task_type="CAUSAL_LM", **options)).eval()


def check_gradients(trainer, reference, tolerance=1e-4):
    expected_loss = reference(TOKENS, labels=LABELS).loss
    expected_loss.backward()
    assert trainer.compute_gradients(EXAMPLES).item() == pytest.approx(expected_loss.item(), rel=tolerance / 10)
    assert trainer.compute_mean_loss(EXAMPLES) == pytest.approx(expected_loss.item(), rel=tolerance / 10)
    expected_parameters = [parameter for parameter in reference.parameters() if parameter.requires_grad]
    for parameter, expected in zip(trainer.parameters, expected_parameters, strict=True):
        assert (parameter.grad.cpu() - expected.grad).norm() < tolerance * expected.grad.norm()


@pytest.mark.parametrize(("batch_size", "is_packed"), [(1, False), (4, False), (2, True)])
@pytest.mark.parametrize("options", [{}, {"use_dora": True}, {"bias": "lora_only"}, {"modules_to_save": ["lm_head"]}])
@pytest.mark.parametrize("architecture", ["gpt2", "llama"])
def test_fused_layers_have_the_stock_gradients(base_directory, architecture, options, batch_size, is_packed):
    is_llama = architecture == "llama"
    reference = (
        create_llama(**options) if is_llama else create_model(base_directory, init_lora_weights=False, **options)
    )
    model = copy.deepcopy(reference)
    prepare_model(model, CPU if is_packed else DEVICE, torch.float32)
    if is_packed:
        kernels.pack_frozen_layers(model, torch.float32, 256)
    check_gradients(LanguageModelTrainer(model, batch_size), reference)


@pytest.mark.parametrize(("dtype", "tolerance"), [(torch.float32, 1e-4), (torch.bfloat16, 0.1)])
@pytest.mark.parametrize("map_batch_size", [1, 2**16])
def test_16_bit_checkpoint_with_checkpointing_and_a_map_has_the_stock_gradients(
    monkeypatch, map_batch_size, dtype, tolerance
):
    monkeypatch.setattr("sparsemerge.training.preconditioner.CPU_BATCH_SIZE", map_batch_size)
    reference, model = create_llama(torch.bfloat16).float(), create_llama(torch.bfloat16)
    model.config.use_cache = False
    prepare_model(model, DEVICE, dtype)
    memory.enable_checkpointing(list_blocks(model))
    coordinate_map = calibrate_coordinates(reference, AdapterLayout(reference), TOKENS).coordinate_map
    for layout in (AdapterLayout(model), AdapterLayout(reference)):
        layout.load_values(coordinate_map.invert_values(layout, layout.get_values()))
    with (
        coordinate_map.attach_to_model(model, AdapterLayout(model)),
        coordinate_map.attach_to_model(reference, AdapterLayout(reference)),
    ):
        check_gradients(LanguageModelTrainer(model, batch_size=2), reference, tolerance)


@pytest.mark.parametrize(("config_class", "is_fused"), [("LlamaConfig", True), ("GemmaConfig", False)])
def test_only_plain_rms_normalizations_are_fused_and_keep_the_stock_gradients(config_class, is_fused):
    base_model = transformers.AutoModelForCausalLM.from_config(getattr(transformers, config_class)(**SIZES))
    for name, parameter in base_model.named_parameters():
        parameter.data += torch.rand_like(parameter) if "norm" in name else 0
    reference = get_peft_model(base_model, LoraConfig(target_modules="all-linear", init_lora_weights=False)).eval()
    model = copy.deepcopy(reference)
    prepare_model(model, DEVICE, torch.float32)
    kernels.fuse_normalizations(model)
    assert ("forward" in vars(model.get_base_model().model.norm)) == is_fused
    check_gradients(LanguageModelTrainer(model), reference)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_cross_entropy_matches_pytorch_for_ignored_certain_and_improbable_targets(dtype):
    torch.manual_seed(0)
    logits, targets = (torch.randn(37, 100) - 100).to(DEVICE, dtype), torch.randint(100, (37,), device=DEVICE)
    logits[0, targets[0]], logits[1, targets[1]], targets[2] = -400, -88, -100
    expected = 0.5 * torch.nn.functional.cross_entropy(logits.requires_grad_().float(), targets, reduction="sum")
    expected.backward()
    expected_gradient, logits.grad = logits.grad, None
    torch.testing.assert_close(sum_cross_entropy(logits.clone(), targets, 0.5), expected)
    torch.testing.assert_close(logits.grad, expected_gradient, rtol=0.01, atol=0)


@pytest.mark.parametrize("key_head_count", [2, 6])
@pytest.mark.parametrize("variant", ["causal", "scaled", "encoder", "not causal", "masked", "decoding", "dropout"])
def test_bfloat16_attention_matches_that_of_transformers(variant, key_head_count):
    torch.manual_seed(0)
    module = types.SimpleNamespace(is_causal=variant != "encoder", num_key_value_groups=6 // key_head_count)
    shapes = (2, 6, 1 if variant == "decoding" else 9, 8), (2, key_head_count, 9, 8), (2, key_head_count, 9, 4)
    inputs = [torch.randn(shape).bfloat16().requires_grad_() for shape in shapes]
    mask = torch.ones(1, 1, 9, 9, dtype=torch.bool).tril().triu(-2) if variant == "masked" else None
    options = {"scaled": {"scaling": 0.7}, "not causal": {"is_causal": False}, "dropout": {"dropout": 0.5}}
    results = []
    for function in (attention._compute_attention, attention.sdpa_attention_forward):
        torch.manual_seed(0)
        output, _ = function(module, *inputs, mask, **options.get(variant, {}))
        results.append([output, *torch.autograd.grad(output.square().sum(), inputs)])
    for actual, expected in zip(*results, strict=True):
        assert (actual - expected).norm() < 0.03 * expected.norm()


def test_reserved_memory_covers_the_factors_of_a_calibrated_map():
    model = create_llama(r=2)
    layout = AdapterLayout(model)
    tokens = torch.randint(model.config.vocab_size, (64, 32))
    coordinate_map = calibrate_coordinates(model, layout, tokens).coordinate_map
    factor_bytes = 4 * sum(
        decompress_levels(factors, 1).numel()
        for factors in (
            *(item.file_entries["factors"] for item in coordinate_map.tensor_maps.values()),
            *coordinate_map.preconditioner_factors.values(),
        )
    )
    adapter_bytes = 4 * layout.parameter_count
    map_bytes = memory.count_reserved_bytes(model) - memory.ADAPTER_COPY_COUNT * adapter_bytes
    assert map_bytes == pytest.approx(factor_bytes, rel=0.1)


def test_shortage_of_memory_shrinks_the_pass_before_it_checkpoints_blocks(monkeypatch):
    model = create_llama()
    model.config.use_cache = False
    sequence_bytes = memory.measure_activations(model, TOKENS[:1])
    assert memory.measure_activations(model, TOKENS) == pytest.approx(4 * sequence_bytes, rel=0.05)
    for sequence_count, expected_batch_size, expected_share in [(9, 4, 1), (2.5, 2, 1), (0.7, 1, 0.6), (-1, 1, 0.1)]:
        byte_count = memory.count_reserved_bytes(model) + sequence_count * memory.ACTIVATION_OVERHEAD * sequence_bytes
        byte_count += expected_batch_size * memory.count_logit_bytes(model, TOKENS[:1])
        monkeypatch.setattr(memory, "count_available_bytes", lambda byte_count=byte_count: byte_count)
        assert memory.fit_passes(model, TOKENS[:1], 4) == expected_batch_size
        assert memory.measure_activations(model, TOKENS[:1]) / sequence_bytes == pytest.approx(expected_share, abs=0.1)


def test_pass_has_no_more_sequences_than_the_memory_has_room_for_logits(monkeypatch):
    config = transformers.LlamaConfig(**{**SIZES, "vocab_size": 2**16})
    model = get_peft_model(transformers.LlamaForCausalLM(config), create_lora_config(4, "CAUSAL_LM"))
    logit_bytes = model(TOKENS[:1]).logits.nbytes
    monkeypatch.setattr(memory, "count_available_bytes", lambda: memory.count_reserved_bytes(model) + 6 * logit_bytes)
    assert memory.fit_passes(model, TOKENS[:1], 4) < 3  # Each sequence needs its logits and their gradient.


@pytest.mark.parametrize(("dtype", "tolerance"), [(torch.float32, 1e-4), (torch.bfloat16, 0.1)])
def test_weights_are_packed_only_with_spare_memory_and_keep_the_results(monkeypatch, dtype, tolerance):
    reference, model = create_llama(torch.bfloat16).float(), create_llama(torch.bfloat16)
    prepare_model(model, CPU, dtype)
    if not (layers := kernels.list_packable_layers(model, dtype)):
        pytest.skip(f"oneDNN cannot compute in {dtype} here")
    divergence = precision.measure_divergence(model, TOKENS, CPU)
    required_bytes = memory.count_reserved_bytes(model)
    required_bytes += 4 * memory.ACTIVATION_OVERHEAD * memory.measure_activations(model, TOKENS[:1])
    required_bytes += 4 * memory.count_logit_bytes(model, TOKENS[:1])
    for byte_count, is_packed in [(required_bytes, False), (2**40, True)]:
        monkeypatch.setattr(memory, "count_available_bytes", lambda byte_count=byte_count: byte_count)
        assert memory.fit_passes(model, TOKENS[:1], 4) == 4
        assert {hasattr(layer, "packed_weights") for layer in layers} == {is_packed}
    check_gradients(LanguageModelTrainer(model), reference, tolerance)
    assert precision.measure_divergence(model, TOKENS, CPU) == pytest.approx(divergence, rel=0.5)
    empty_inputs = torch.zeros(0, layers[0].in_features, dtype=dtype, requires_grad=True)
    layers[0](empty_inputs).sum().backward()
    assert empty_inputs.grad.shape == empty_inputs.shape


def test_4_bit_model_passes_gradients_after_an_evaluation(base_directory):
    gradients = []
    for load_in_4bit in (False, True):
        options = ModelOptions(str(base_directory), precision="float32", load_in_4bit=load_in_4bit)
        trainer, _ = load_trainer(create_lora_config(4, "CAUSAL_LM"), TrainerSettings(24), options)
        for parameter in trainer.parameters:
            parameter.data.copy_(0.01 * torch.randn(parameter.shape, generator=torch.Generator().manual_seed(0)))
        trainer.compute_mean_loss(EXAMPLES)
        trainer.compute_gradients(EXAMPLES)
        gradients.append(torch.cat([parameter.grad.flatten() for parameter in trainer.parameters]))
    assert 0.9 < torch.cosine_similarity(*gradients, dim=0) < 0.9999


def test_4_bit_quantization_that_changes_the_predictions_is_refused(base_directory, tmp_path):
    directory = shutil.copytree(base_directory, tmp_path / "base")
    model = transformers.AutoModelForCausalLM.from_pretrained(base_directory)
    for block in model.transformer.h:  # Layer normalization removes this offset, after the quantization has rounded.
        block.mlp.c_proj.weight.data.normal_(mean=100)
    model.transformer.ln_f.weight.data *= 20
    model.save_pretrained(directory)
    config, settings = create_lora_config(4, "CAUSAL_LM"), TrainerSettings(24)
    load_trainer(config, settings, ModelOptions(str(directory), precision="float32"))
    with pytest.raises(SparsemergeError, match="omit --load-in-4bit"):
        load_trainer(config, settings, ModelOptions(str(directory), precision="float32", load_in_4bit=True))


@pytest.fixture
def large_logit_directory(base_directory, tmp_path):
    """A model whose keys share a large component, as those of Pythia do."""
    directory = shutil.copytree(base_directory, tmp_path / "base")
    model = transformers.AutoModelForCausalLM.from_pretrained(base_directory)
    for block in model.transformer.h:
        block.attn.c_attn.bias.data[:64], block.attn.c_attn.bias.data[64:128] = 3, 5000
    model.save_pretrained(directory)
    return directory


def check_loaded_trainer(directory):
    """Compares a loaded trainer's gradients with those of eager attention in float64, and returns the trainer."""
    options = ModelOptions(str(directory), "cpu", "float32")
    trainer, _ = load_trainer(config := create_lora_config(4, "CAUSAL_LM"), TrainerSettings(24), options)
    assert not any(item.any() for name, item in trainer.model.named_parameters() if "lora_B" in name)
    reference = models.load_model(str(directory), config, attn_implementation="eager").double()
    reference.load_state_dict(trainer.model.state_dict())
    reference(TOKENS, labels=LABELS).loss.backward()
    trainer.compute_gradients(EXAMPLES)
    expected = torch.cat([item.grad.flatten() for item in reference.parameters() if item.requires_grad])
    assert (torch.cat([item.grad.flatten() for item in trainer.parameters]) - expected).norm() < 0.02 * expected.norm()
    return trainer


def test_fused_attention_has_correct_gradients_with_large_logits(large_logit_directory):
    assert check_loaded_trainer(large_logit_directory).uses_fast_kernels


def test_attention_with_wrong_gradients_is_replaced(large_logit_directory, monkeypatch, caplog):
    # The error of uncentered keys depends on the processor, so the fused kernel's gradient of the keys is doubled.
    is_fused = torch.backends.cuda.flash_sdp_enabled
    monkeypatch.setattr(attention, "_center_keys", lambda key: key + is_fused() * (key - key.detach()))
    assert not check_loaded_trainer(large_logit_directory).uses_fast_kernels
    assert "using slower kernels" in caplog.text


@pytest.mark.parametrize("gradient_index", [0, 4, 5], ids=["inputs", "lora_A", "lora_B"])
def test_fused_layer_with_a_wrong_gradient_is_replaced(base_directory, monkeypatch, gradient_index):
    compute_gradients = kernels._FrozenLinear.backward

    def compute_wrong_gradients(*arguments):
        gradients = compute_gradients(*arguments)
        if gradients[gradient_index] is not None:
            gradients[gradient_index].mul_(1.05)
        return gradients

    monkeypatch.setattr(kernels._FrozenLinear, "backward", staticmethod(compute_wrong_gradients))
    assert not check_loaded_trainer(base_directory).uses_fast_kernels


def test_bfloat16_kernel_with_a_gradient_that_is_15_percent_wrong_is_replaced(base_directory, monkeypatch):
    compute_gradients = kernels._FrozenLinear.backward

    def compute_wrong_gradients(*arguments):
        gradients = compute_gradients(*arguments)
        if gradients[5] is not None:  # That of lora_B.
            gradients[5].mul_(1.15)
        return gradients

    monkeypatch.setattr(kernels._FrozenLinear, "backward", staticmethod(compute_wrong_gradients))
    options = ModelOptions(str(base_directory), "cpu", "bfloat16")
    trainer, _ = load_trainer(create_lora_config(4, "CAUSAL_LM"), TrainerSettings(24), options)
    assert not trainer.uses_fast_kernels


def test_bfloat16_is_chosen_only_if_it_preserves_the_predictions(base_directory, monkeypatch):
    monkeypatch.setattr(precision, "supports_bfloat16", lambda device: True)
    model = create_model(base_directory)
    assert precision.choose_dtype(model, TOKENS, DEVICE) == torch.bfloat16
    model.transformer.wpe.weight.data += 100  # Layer normalization removes this offset, after bfloat16 has rounded.
    expected_logits = model(TOKENS).logits
    assert precision.choose_dtype(model, TOKENS, DEVICE) == torch.float32
    assert torch.equal(model(TOKENS).logits, expected_logits)


@pytest.mark.skipif(torch.cuda.is_available(), reason="the GPU is usable")
def test_unusable_gpu_is_reported(monkeypatch, caplog):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "")
    assert (choose_device(), caplog.text) == (CPU, "")
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0")
    assert choose_device() == CPU
    assert "cannot use this machine's GPU" in caplog.text
    with pytest.raises(SparsemergeError, match="cannot use a GPU"):
        choose_device("cuda")


def test_full_gpu_is_not_replaced_by_the_cpu(monkeypatch):
    def allocate_tensor(*arguments, **options):
        raise torch.OutOfMemoryError("CUDA error: out of memory")

    monkeypatch.setattr(torch.backends.cuda, "is_built", lambda: True)
    monkeypatch.setattr(torch, "ones", allocate_tensor)
    with pytest.raises(SparsemergeError, match=r"the GPU is full.*--device cpu"):
        choose_device()
