"""The default adapter of an architecture trains, and loads into the class that its checkpoint names."""

import json
import shutil

import pytest
import torch
import transformers
from member_runs import TOKENS
from peft import PeftModel, get_peft_model
from tiny_models import SIZES, create_model

from sparsemerge import SparsemergeError, save_initial_adapter
from sparsemerge.training.examples import Example
from sparsemerge.training.language_model import ModelOptions, load_trainer
from sparsemerge.training.models import create_lora_config, load_model
from sparsemerge.training.saved_adapter import load_saved_trainer
from sparsemerge.training.settings import TrainerSettings

LLAMA_4_SIZES = {**SIZES, "head_dim": 16, "intermediate_size_mlp": 64, "num_local_experts": 2}
LLAMA_4_VISION_SIZES = {**SIZES, "image_size": 28, "patch_size": 14, "vision_output_dim": 32}
LLAMA_4_VISION_SIZES |= {"projector_input_dim": 32, "projector_output_dim": 32}
QWEN_SIZES = {**SIZES, "head_dim": 16, "layer_types": ["full_attention"] * 2}
QWEN_SIZES["rope_parameters"] = {"rope_type": "default", "partial_rotary_factor": 0.5, "mrope_section": [2, 1, 1]}
QWEN_VISION_SIZES = {"depth": 1, "hidden_size": 32, "intermediate_size": 32, "num_heads": 2, "out_hidden_size": 32}
CONFIGS = {
    "Llama4ForCausalLM": LLAMA_4_SIZES,
    "Llama4ForConditionalGeneration": {"text_config": LLAMA_4_SIZES, "vision_config": LLAMA_4_VISION_SIZES},
    "Qwen3_5ForConditionalGeneration": {"text_config": QWEN_SIZES, "vision_config": QWEN_VISION_SIZES},
}
OPTIONS = ModelOptions(device="cpu", precision="float32")


def save_checkpoint(class_name, base_directory, directory):
    if not (model_class := getattr(transformers, class_name, None)):
        pytest.skip(f"transformers {transformers.__version__} has no {class_name}")
    shutil.copytree(base_directory, directory)
    model_class(model_class.config_class(**CONFIGS[class_name])).save_pretrained(directory)
    return model_class


@pytest.mark.parametrize("class_name", CONFIGS)
def test_trained_adapter_has_the_same_logits_in_the_class_of_the_checkpoint(class_name, base_directory, tmp_path):
    model_class = save_checkpoint(class_name, base_directory, tmp_path / "base")
    options = ModelOptions(str(tmp_path / "base"), "cpu", "float32")
    trainer, tokenizer = load_trainer(create_lora_config(4, "CAUSAL_LM"), TrainerSettings(24), options)
    save_initial_adapter(trainer.model, tokenizer, tmp_path / "initial", sequence_length=24, calibrate=False)
    trainer, *_ = load_saved_trainer(tmp_path / "initial", OPTIONS)
    base_logits = trainer.model(input_ids=TOKENS).logits
    trainer.run_step([Example(TOKENS[0].tolist(), TOKENS[0].tolist())], 0.05)
    trainer.model.save_pretrained(tmp_path / "exported")
    exported = PeftModel.from_pretrained(model_class.from_pretrained(tmp_path / "base"), tmp_path / "exported")
    expected = trainer.model(input_ids=TOKENS).logits
    assert (exported(input_ids=TOKENS).logits - expected).norm() < 0.01 * (base_logits - expected).norm()


@pytest.mark.parametrize("has_recorded_class", [True, False], ids=["Python API", "0.5.0"])
def test_adapter_of_the_text_class_of_a_multimodal_checkpoint_keeps_it(has_recorded_class, base_directory, tmp_path):
    save_checkpoint("Qwen3_5ForConditionalGeneration", base_directory, tmp_path / "base")
    base_model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    model = get_peft_model(base_model, create_lora_config(4, "CAUSAL_LM"))
    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "base")
    save_initial_adapter(model, tokenizer, tmp_path / "initial", sequence_length=24, calibrate=False)
    if not has_recorded_class:
        path = tmp_path / "initial" / "adapter_config.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"auto_mapping": None}))
    trainer, *_ = load_saved_trainer(tmp_path / "initial", OPTIONS)
    assert type(trainer.model.get_base_model()) is type(base_model)
    torch.testing.assert_close(trainer.model(input_ids=TOKENS).logits, model(input_ids=TOKENS).logits)


@pytest.fixture(name="renamed_directory")
def save_renamed_checkpoint(base_directory, tmp_path, monkeypatch):
    """PEFT applies the renamings of some architectures' checkpoints to adapters too, and then misses their tensors."""
    load_state = PeftModel.load_state_dict

    def load_renamed_state(model, state, **options):
        return load_state(model, {name.replace(".mlp.", ".ffn."): value for name, value in state.items()}, **options)

    monkeypatch.setattr(PeftModel, "load_state_dict", load_renamed_state)
    return str(base_directory)


def test_default_adapter_omits_layers_that_peft_would_not_load(renamed_directory):
    model = load_model(renamed_directory, create_lora_config(4, "CAUSAL_LM"))
    names = [name for name, _ in model.named_parameters() if "lora_" in name]
    assert len(names) == 8 and all(".attn." in name for name in names)


def test_own_adapter_that_peft_would_not_load_is_refused(renamed_directory, tmp_path):
    tokenizer = transformers.AutoTokenizer.from_pretrained(renamed_directory)
    with pytest.raises(SparsemergeError, match=r"would not load .*h\.0\.mlp\.c_fc"):
        save_initial_adapter(create_model(renamed_directory), tokenizer, tmp_path / "initial")
