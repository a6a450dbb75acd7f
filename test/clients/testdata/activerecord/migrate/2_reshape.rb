class Reshape < ActiveRecord::Migration[6.1]
  def change
    add_index :accounts, :email, opclass: :varchar_pattern_ops, name: "accounts_by_prefix"
    add_index :notes, [:stars, :due], order: { due: :desc }, where: "stars > 0"
    add_check_constraint :notes, "stars >= 0", name: "stars_counted"
    add_column :accounts, :visits, :integer, null: false, default: 0
    rename_column :notes, :body, :text
    rename_table :tags, :labels
    change_column_null :labels, :name, false, "unnamed"
    change_column_default :accounts, :active, from: true, to: false
    remove_column :accounts, :avatar, :binary
    reversible do |direction|
      direction.up do
        add_index :accounts, "(settings ->> 'theme')", name: "accounts_by_theme"
        change_column :notes, :stars, :bigint, default: 0
        execute "CREATE VIEW starred AS SELECT account_id, sum(stars) AS stars FROM notes GROUP BY 1"
      end
      direction.down do
        execute "DROP VIEW starred"
        remove_index :accounts, name: "accounts_by_theme"
      end
    end
  end
end
